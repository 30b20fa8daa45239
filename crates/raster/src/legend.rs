//! What the classes are called, how they are drawn, and which are akin.

use seamline_model::InputError;
use serde::{Deserialize, Serialize};

use crate::place::Place;

const NAME_BYTES_MAX: usize = 200;
const DEPTH_MAX: usize = 8;

/// One entry for each class, in the order of the bands, or none at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Legend {
    classes: Vec<Class>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Class {
    name: String,
    #[serde(default, alias = "colour", skip_serializing_if = "Option::is_none")]
    color: Option<Colour>,
    /// The groups that it belongs to, from the widest down, such as `vegetation/forest`.
    #[serde(default, alias = "parent", skip_serializing_if = "String::is_empty")]
    group: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
struct Colour([u8; 3]);

impl Legend {
    /// Reads the JSON file at a path or a URL, which must have so many classes.
    pub fn read(name: &str, classes: usize) -> Result<Legend, InputError> {
        let place = Place::parse(name).map_err(InputError::Invalid)?;
        let text = place.text()?.ok_or_else(|| place.invalid("there is no such legend; check the name"))?;
        let fix = r##"write it as {"classes": [{"name": "oak", "color": "#1b7837", "group": "plants/trees"}, ...]}"##;
        let legend: Legend =
            serde_json::from_slice(&text.bytes).map_err(|why| place.invalid(format!("{why}; {fix}")))?;
        if legend.classes.len() != classes {
            let found = legend.classes.len();
            return Err(
                place.invalid(format!("it has {found} classes, and the model {classes}; list each once, in order"))
            );
        }
        match legend.classes.iter().position(|class| !class.is_sound()) {
            Some(class) => Err(place.invalid(format!(
                "class {class} needs a name of 1 to {NAME_BYTES_MAX} bytes, and at most {DEPTH_MAX} levels of groups"
            ))),
            None => Ok(legend),
        }
    }

    /// One that has only these names, if they will do.
    pub fn of_names(names: &[String]) -> Legend {
        let classes: Vec<_> = names.iter().map(|name| Class { name: name.clone(), ..Class::default() }).collect();
        Legend { classes: if classes.iter().all(Class::is_sound) { classes } else { Vec::new() } }
    }

    /// The name of each class, or none.
    pub fn names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.classes.iter().map(|class| &*class.name)
    }

    /// Red, green and blue. A class that was given no colour has the one of our pictures.
    pub fn colour(&self, class: u8) -> [u8; 3] {
        let given = self.classes.get(usize::from(class)).and_then(|class| class.color);
        given.map_or_else(|| seamline_io::colour(class), |Colour(colour)| colour)
    }

    /// For each pair of classes, the levels that must be climbed from the bottom of the hierarchy to a group that holds
    /// both. That is a distance in a tree, which the solver is fast at. `None` if all pairs are equally far apart.
    pub(crate) fn penalty(&self) -> Option<Vec<u32>> {
        let shared = |a: &Class, b: &Class| a.groups().zip(b.groups()).take_while(|(a, b)| a == b).count() as u32;
        let all = || self.classes.iter().enumerate();
        let pairs = || all().flat_map(|(i, a)| all().map(move |(j, b)| (i != j).then(|| shared(a, b))));
        let (least, most) = pairs().flatten().min().zip(pairs().flatten().max())?;
        (least < most).then(|| pairs().map(|shared| shared.map_or(0, |shared| most + 1 - shared)).collect())
    }
}

impl Class {
    fn groups(&self) -> impl Iterator<Item = &str> {
        self.group.split('/').map(str::trim).filter(|group| !group.is_empty())
    }

    fn is_sound(&self) -> bool {
        (1..=NAME_BYTES_MAX).contains(&self.name.len())
            && !self.name.contains(char::is_control)
            && self.group.len() <= NAME_BYTES_MAX
            && self.groups().count() <= DEPTH_MAX
    }
}

impl TryFrom<String> for Colour {
    type Error = String;

    fn try_from(text: String) -> Result<Colour, String> {
        let digits = text.strip_prefix('#').filter(|digits| digits.len() == 6);
        let [_, colour @ ..] = digits
            .and_then(|digits| u32::from_str_radix(digits, 16).ok())
            .ok_or(format!("{text:?} is not #RRGGBB"))?
            .to_be_bytes();
        Ok(Colour(colour))
    }
}

impl From<Colour> for String {
    fn from(Colour([red, green, blue]): Colour) -> String {
        format!("#{red:02x}{green:02x}{blue:02x}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn penalty(groups: &[&str]) -> Option<Vec<u32>> {
        Legend { classes: groups.iter().map(|&group| Class { group: group.into(), ..Class::default() }).collect() }
            .penalty()
    }

    #[test]
    fn kin_are_nearer() {
        let table = penalty(&["plants/trees", "plants/trees", "plants", ""]);
        assert_eq!(table.unwrap(), [0, 1, 2, 3, 1, 0, 2, 3, 2, 2, 0, 3, 3, 3, 3, 0]);
        assert_eq!((penalty(&["land", "land"]), penalty(&["a", "b", "c"]), penalty(&[])), (None, None, None));
    }
}
