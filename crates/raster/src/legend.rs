//! What the classes are called, how they are coded and drawn, which are akin, and the rules that a map of them should keep.

use std::collections::BTreeSet;
use std::fmt::Display;

use seamline_io::{CodeTable, Codes};
use seamline_model::{InputError, Label, UNLABELED};
use seamline_store::Place;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Header;
use crate::class_colours::ClassColours;
use crate::class_names::{ClassNames, folded, plain, spellings};

const NAME_BYTES_MAX: usize = 200;
const DEPTH_MAX: usize = 8;

/// One entry for each class, in the order of the bands, or none at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Legend {
    classes: Vec<Class>,
    /// The groups that annotations may name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    groups: Vec<Group>,
}

/// An annotation with this value means one of the classes that have this name in their `group`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    name: String,
    #[serde(default, deserialize_with = "code", skip_serializing_if = "Option::is_none")]
    value: Option<u16>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Class {
    name: String,
    #[serde(default, alias = "colour", skip_serializing_if = "Option::is_none")]
    color: Option<Colour>,
    /// The groups that it belongs to, from the widest down, such as `vegetation/forest`.
    #[serde(default, alias = "parent", skip_serializing_if = "String::is_empty")]
    group: String,
    /// Its code in annotations and in maps, if that is not its index.
    #[serde(default, deserialize_with = "code", skip_serializing_if = "Option::is_none")]
    value: Option<u16>,
    /// The nats that each of its pixels gains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bias: Option<f64>,
    /// What its side of any border costs, compared with the usual.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    smoothing: Option<f64>,
    /// The classes or groups that it should not touch.
    #[serde(default, deserialize_with = "names", skip_serializing_if = "Vec::is_empty")]
    never_beside: Vec<String>,
    /// The classes or groups that none of its pixels can have on the next date of a series.
    #[serde(default, deserialize_with = "names", skip_serializing_if = "Vec::is_empty")]
    never_becomes: Vec<String>,
}

/// A class's smoothing is counted in so many parts, and is at most that.
const HUNDREDTHS: f64 = 100.0;
const SMOOTHING_MAX: f64 = 16.0;

/// How many of the dearest ordinary borders one that should not be there costs. That is about 400 nats, since more would
/// leave the scores too few bits.
fn never_factor(edge_cost_max: f64) -> u32 {
    (400.0 / edge_cost_max).clamp(40.0, 1000.0) as u32
}

fn greatest_common_divisor(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}

/// One name or value, or a list of them.
fn names<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    let given = serde_json::Value::deserialize(from)?;
    let all = given.as_array().map_or(std::slice::from_ref(&given), Vec::as_slice).iter().filter(|it| !it.is_null());
    Ok(all.map(|it| it.as_str().map_or_else(|| it.to_string(), String::from)).collect())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
struct Colour([u8; 3]);

/// Spreadsheets and pandas write a whole number as 11.0.
fn code<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u16>, D::Error> {
    let Some(number) = Option::<serde_json::Number>::deserialize(from)? else { return Ok(None) };
    match number.as_f64() {
        Some(code) if f64::from(code as u16) == code => Ok(Some(code as u16)),
        _ => Err(serde::de::Error::custom(format!("the value {number} is no whole number from 0 to 65534"))),
    }
}

impl Legend {
    /// Reads the JSON file at a path or a URL, which must have so many classes, if that is known.
    pub fn read(name: &str, classes: Option<usize>) -> Result<Legend, InputError> {
        let place = Place::parse(name).map_err(InputError::Invalid)?;
        let text = place.text()?.ok_or_else(|| place.invalid("there is no such legend; check the name"))?;
        Legend::parse(&place, &seamline_io::text::decode(&place, &text.bytes)?, classes)
    }

    /// The same for the text of one, which is called `name` in messages.
    pub fn parse(name: impl Display, text: &str, classes: Option<usize>) -> Result<Legend, InputError> {
        let invalid = |why: String| InputError::Invalid(format!("{name}: {why}"));
        let fix = r##"write it as {"classes": [{"name": "oak", "color": "#1b7837", "group": "plants/trees"}, ...]}"##;
        let legend: Legend = serde_json::from_str(text).map_err(|why| invalid(format!("{why}; {fix}")))?;
        legend.check(classes.unwrap_or(legend.classes.len())).map_err(invalid)?;
        legend.check_spelling().map_err(invalid)?;
        Ok(legend)
    }

    /// Finds a group that is typed in two ways. In a name of a letter or two the case may count.
    fn check_spelling(&self) -> Result<(), String> {
        let mut spellings = std::collections::BTreeMap::new();
        for group in self.classes.iter().flat_map(Class::groups).filter(|group| group.len() > 2) {
            let first = *spellings.entry(folded(group.trim_end_matches('.'))).or_insert(group);
            if first != group {
                return Err(format!("it has the groups {first:?} and {group:?}; spell them alike, or rename one"));
            }
        }
        Ok(())
    }

    /// Says what is wrong with it as the legend of so many classes.
    pub fn check(&self, classes: usize) -> Result<(), String> {
        if self.classes.len() != classes {
            return Err(format!(
                "it has {} classes, and the model {classes}; list each once, in order",
                self.classes.len()
            ));
        }
        if let Some(name) = self.names().find(|name| name.contains(char::is_control)) {
            return Err(format!(
                "the name {name:?} has a tab, a line break or another control character; take that out"
            ));
        }
        if let Some(class) = self.classes.iter().position(|class| !class.is_sound()) {
            return Err(format!(
                "class {class} needs a name of 1 to {NAME_BYTES_MAX} bytes, and at most {DEPTH_MAX} levels of groups"
            ));
        }
        if let Some((group, _)) = self.coded_groups().zip(self.members()).find(|(_, members)| members.is_empty()) {
            let name = &group.name;
            return Err(format!("the group {name:?} has no class; give some class \"group\": {name:?}, or remove it"));
        }
        let Codes(codes) = self.codes();
        if codes.len() > classes.max(UNLABELED.into()) {
            return Err(format!("it has {} classes and groups with values; give at most 255", codes.len()));
        }
        let names: Vec<_> = self.named_codes().map(|(name, _)| name).collect();
        for (later, code) in codes.iter().enumerate() {
            if *code == CodeTable::WIDE_NODATA {
                return Err(format!(
                    "{:?} has the value {code}, which means no data; give it a lower one",
                    names[later]
                ));
            }
            if let Some(earlier) = codes[..later].iter().position(|other| other == code) {
                let first = names[earlier];
                let second = names[later];
                return Err(format!("{first:?} and {second:?} both have the value {code}; give each its own"));
            }
        }
        self.check_rules()
    }

    /// Says how it would give one of a raster's named bands the name or the code of another class. A single band is
    /// the second class.
    pub fn check_order(&self, raster: &Header) -> Result<(), String> {
        self.check_order_of(&raster.names, 1)?;
        let mut others = raster.doubts.other_names.iter().filter(|names| names.len() == raster.bands);
        let misfit = others.try_for_each(|names| self.check_order_of(names, 0));
        misfit.map_err(|why| format!("{why}, or if the bands are not in that order any more, name them anew"))
    }

    /// Numbers that rise by one from at most `first_max` only count the bands.
    fn check_order_of(&self, bands: &[String], first_max: u16) -> Result<(), String> {
        let (names, Codes(codes)) = (self.names().map(plain).collect::<Vec<_>>(), self.codes());
        let own = names.iter().skip(usize::from(bands.len() == 1));
        let is_misplaced = |(spellings, own): (BTreeSet<String>, &String)| {
            !spellings.contains(own) && spellings.iter().any(|it| names.contains(it))
        };
        let is_shuffled = match bands.iter().map(|band| band.parse().ok()).collect::<Option<Vec<u16>>>() {
            // Bands that are only counted say nothing.
            Some(numbers)
                if numbers.first() <= Some(&first_max)
                    && numbers.windows(2).all(|it| it[1].wrapping_sub(it[0]) == 1) =>
            {
                false
            }
            Some(numbers) if numbers.len() > 1 && numbers.iter().all(|it| codes.contains(it)) => {
                !codes.starts_with(&numbers)
            }
            _ => spellings(bands).into_iter().zip(own).any(is_misplaced),
        };
        if !is_shuffled {
            return Ok(());
        }
        let fix = match bands {
            [_] => "list the band's class second, after the class of all else",
            _ => "list the classes in the order of the bands, each with the \"value\" that it is to have in the map",
        };
        Err(format!("its bands are {bands:?}, but the legend has {:?}; {fix}", self.names().collect::<Vec<_>>()))
    }

    /// The names of the codes in maps.
    pub fn class_names(&self) -> ClassNames {
        self.codes().0.into_iter().zip(self.names().map(String::from)).collect()
    }

    /// The codes of the colours that classes were given.
    pub(crate) fn given_colours(&self) -> ClassColours {
        let classes = self.codes().0.into_iter().zip(&self.classes);
        classes.filter_map(|(code, class)| Some((code, class.color?.0))).collect()
    }

    /// The codes of the classes in maps.
    pub fn code_table(&self) -> CodeTable {
        CodeTable::new(&self.codes().0[..self.classes.len()])
    }

    /// For each code from 0 to the greatest, the one of so many classes that has it.
    pub fn classes_by_code(&self, classes: usize) -> Vec<Option<Label>> {
        let codes = self.code_table();
        let mut table = Vec::new();
        for class in (0..=Label::MAX).take(classes) {
            let code = usize::from(codes.code(class));
            table.resize(table.len().max(code + 1), None);
            table[code] = Some(class);
        }
        table
    }

    /// For each code from 0 to the greatest, the name and the colour of its class. A code without one has no name.
    pub(crate) fn palette(&self, classes: usize) -> Vec<(&str, [u8; 3])> {
        let entry = |class: Label| (self.names().nth(class.into()).unwrap_or_default(), self.colour(class));
        self.classes_by_code(classes).into_iter().map(|class| class.map_or(("", [0; 3]), entry)).collect()
    }

    /// For each of its classes, the same class in an earlier legend: the one of that name, or else one that has been
    /// renamed, and so has the same code and a name that is gone.
    pub fn find_in(&self, earlier: &Legend) -> Vec<Option<usize>> {
        let (Codes(codes), Codes(earlier_codes)) = (self.codes(), earlier.codes());
        let all_namesakes = self.namesakes_in(earlier);
        let is_gone = |old: usize| all_namesakes.iter().all(|namesakes| !namesakes.contains(&old));
        let find = |(namesakes, code): (&Vec<usize>, u16)| {
            let same_code = (0..earlier.classes.len()).find(|&old| earlier_codes[old] == code);
            match namesakes[..] {
                [] => same_code.filter(|&old| is_gone(old)),
                [only] => Some(only),
                _ => same_code.filter(|old| namesakes.contains(old)),
            }
        };
        all_namesakes.iter().zip(codes).map(find).collect()
    }

    /// Whether it has the name of any class of an earlier legend, however that is typed.
    pub fn shares_a_name_with(&self, earlier: &Legend) -> bool {
        self.namesakes_in(earlier).iter().any(|namesakes| !namesakes.is_empty())
    }

    /// For each of its classes, those of an earlier legend that have its very name. Failing those, the ones that have
    /// it in another spelling, which is not that of another of its classes.
    fn namesakes_in(&self, earlier: &Legend) -> Vec<Vec<usize>> {
        let unclaimed = |old: &str| self.names().all(|name| name != old).then(|| plain(old));
        let respelt: Vec<_> = earlier.names().map(unclaimed).collect();
        let namesakes = |name: &str| {
            let (all, spelling) = (0..earlier.classes.len(), Some(plain(name)));
            let exact: Vec<_> = all.clone().filter(|&old| earlier.classes[old].name == name).collect();
            if exact.is_empty() { all.filter(|&old| respelt[old] == spelling).collect() } else { exact }
        };
        self.names().map(namesakes).collect()
    }

    /// The codes of the classes in annotations, and then those of the groups.
    pub fn codes(&self) -> Codes {
        let classes = self.classes.iter().zip(0..).map(|(class, index)| class.value.unwrap_or(index));
        Codes(classes.chain(self.groups.iter().filter_map(|group| group.value)).collect())
    }

    /// Each of those [codes](Legend::codes), after the name of its class or group.
    pub fn named_codes(&self) -> impl Iterator<Item = (&str, u16)> {
        self.names().chain(self.coded_groups().map(|group| &*group.name)).zip(self.codes().0)
    }

    /// The classes in each group that has a code. A group is named by its own name, or by its whole path.
    pub fn members(&self) -> Vec<Vec<Label>> {
        let members = |group: &Group| {
            (0..=Label::MAX)
                .zip(&self.classes)
                .filter(|(_, class)| class.is_in(&group.name))
                .map(|(label, _)| label)
                .collect()
        };
        self.coded_groups().map(members).collect()
    }

    fn coded_groups(&self) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(|group| group.value.is_some())
    }

    /// One that has only these names, if they will do.
    pub fn of_names(names: &[String]) -> Legend {
        let classes: Vec<_> = names.iter().map(|name| Class { name: name.clone(), ..Class::default() }).collect();
        Legend { classes: if classes.iter().all(Class::is_sound) { classes } else { Vec::new() }, groups: Vec::new() }
    }

    /// The one that the names of a network's bands make. A single band is the second of two classes.
    pub fn of_bands(names: &[String]) -> Legend {
        match names {
            [only] => Legend::of_names(&[format!("not {only}"), only.clone()]),
            names => Legend::of_names(names),
        }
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

/// Its rules.
impl Legend {
    /// The most that a rule may add to a pixel's score, or take from it.
    pub const NATS_MAX: f32 = 1000.0;

    fn check_rules(&self) -> Result<(), String> {
        for Class { name, bias, smoothing, never_beside, never_becomes, .. } in &self.classes {
            if let Some(bias) = bias.filter(|bias| bias.abs() > Legend::NATS_MAX.into()) {
                return Err(format!(
                    "{name:?} has the bias {bias}; give nats within {} of 0, such as 0.5",
                    Legend::NATS_MAX
                ));
            }
            let is_sound = |it: f64| {
                (0.0..=SMOOTHING_MAX).contains(&it) && (it * HUNDREDTHS - (it * HUNDREDTHS).round()).abs() < 1e-4
            };
            if let Some(factor) = smoothing.filter(|&factor| !is_sound(factor)) {
                let fix = format!("give a factor from 0 to {SMOOTHING_MAX} with at most two decimals, such as 0.5");
                return Err(format!("{name:?} has the smoothing {factor}; {fix}"));
            }
            for (rule, others) in [("is never beside", never_beside), ("never becomes", never_becomes)] {
                if let Some(other) = others.iter().find(|it| self.classes_called(it, self.classes.len()).is_empty()) {
                    return Err(format!("{name:?} {rule} {other:?}, which is no class or group; check the name"));
                }
            }
        }
        Ok(())
    }

    /// Whether it has any.
    pub fn has_rules(&self) -> bool {
        (0..self.classes.len()).any(|class| self.bias(class) != 0.0) || self.has_rules_for_borders()
    }

    /// Those of so many classes that have this name, or else are in a group of this name, or else have this value.
    pub fn classes_called(&self, name: &str, classes: usize) -> Vec<usize> {
        let group = self.groups.iter().find(|it| it.value.is_some() && it.value == name.parse().ok());
        let codes = self.code_table();
        let tests: [&dyn Fn(usize) -> bool; 3] = [
            &|class| self.classes.get(class).is_some_and(|it| it.name == name),
            &|class| self.classes.get(class).is_some_and(|it| it.is_in(group.map_or(name, |group| &group.name))),
            &|class| name.parse() == Ok(codes.code(class as Label)),
        ];
        let found = tests.iter().map(|test| (0..classes).filter(|&class| test(class)).collect::<Vec<_>>());
        found.into_iter().find(|found| !found.is_empty()).unwrap_or_default()
    }

    pub(crate) fn bias(&self, class: usize) -> f32 {
        self.classes.get(class).and_then(|class| class.bias).unwrap_or(0.0) as f32
    }

    pub(crate) fn keeps_classes_apart(&self) -> bool {
        self.classes.iter().any(|class| !class.never_beside.is_empty())
    }

    /// The classes that may not touch. A pair may come in either order, or in both.
    pub fn pairs_kept_apart(&self) -> impl Iterator<Item = (usize, usize)> {
        self.pairs_of(|class| &class.never_beside)
    }

    /// Each class, with each other one that it may not be followed by on the next date.
    pub fn forbidden_steps(&self) -> impl Iterator<Item = (usize, usize)> {
        self.pairs_of(|class| &class.never_becomes)
    }

    fn pairs_of(&self, rule: fn(&Class) -> &[String]) -> impl Iterator<Item = (usize, usize)> {
        self.classes.iter().enumerate().flat_map(move |(first, class)| {
            let others = rule(class).iter().flat_map(|name| self.classes_called(name, self.classes.len()));
            others.filter(move |&second| second != first).map(move |second| (first, second))
        })
    }

    /// Whether any changes what a border costs.
    pub fn has_rules_for_borders(&self) -> bool {
        self.keeps_classes_apart() || self.classes.iter().any(|class| class.smoothing.is_some_and(|it| it != 1.0))
    }

    /// The most nats that an edge costs with them, if it costs so many without. That is never less.
    pub fn dearest_border(&self, edge_cost_max: f64) -> f64 {
        if self.keeps_classes_apart() {
            return edge_cost_max * f64::from(never_factor(edge_cost_max));
        }
        edge_cost_max * self.classes.iter().filter_map(|class| class.smoothing).fold(1.0, f64::max)
    }

    /// A grid's penalty table with them, and what its strengths must be divided by. Each class pays for its own side of
    /// a border, so none gains by slipping in between two others.
    pub(crate) fn ruled_penalty(&self, table: Option<&[u32]>, edge_cost_max: f64) -> (Vec<u32>, u32) {
        let (count, usual) = (self.classes.len(), 2 * HUNDREDTHS as u32);
        let side = |class: usize| (self.classes[class].smoothing.unwrap_or(1.0) * HUNDREDTHS).round() as u32;
        let sides = |pair: usize| side(pair / count) + side(pair % count);
        let common = (0..count * count).map(sides).fold(usual, greatest_common_divisor);
        let own = |pair: usize| table.map_or(u32::from(pair / count != pair % count), |table| table[pair]);
        let mut ruled: Vec<_> = (0..count * count).map(|pair| own(pair) * (sides(pair) / common)).collect();
        let never = (0..count * count).map(own).fold(1, u32::max) * (usual / common) * never_factor(edge_cost_max);
        for (first, second) in self.pairs_kept_apart() {
            (ruled[first * count + second], ruled[second * count + first]) = (never, never);
        }
        (ruled, usual / common)
    }
}

impl Class {
    /// A group is named by its own name, or by its whole path.
    fn is_in(&self, group: &str) -> bool {
        let wanted: Vec<_> = group.split('/').map(str::trim).collect();
        self.groups().collect::<Vec<_>>().windows(wanted.len()).any(|it| it == wanted)
    }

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
        let classes = groups.iter().map(|&group| Class { group: group.into(), ..Class::default() }).collect();
        Legend { classes, groups: Vec::new() }.penalty()
    }

    #[test]
    fn a_class_is_found_by_its_name_and_else_by_its_code() {
        let legend = |classes: &[(&str, u16)]| {
            let class =
                |&(name, code): &(&str, u16)| Class { name: name.into(), value: Some(code), ..Class::default() };
            Legend { classes: classes.iter().map(class).collect(), groups: Vec::new() }
        };
        let earlier = legend(&[("oak", 1), ("pine", 2), ("lake", 3), ("other", 4), ("other", 5)]);
        let later = legend(&[("water", 3), ("other", 5), ("pine", 1), ("oak", 7), ("ice", 2)]);
        assert_eq!(later.find_in(&earlier), [Some(2), Some(4), Some(1), Some(0), None]);
    }

    #[test]
    fn kin_are_nearer() {
        let table = penalty(&["plants/trees", "plants/trees", "plants", ""]);
        assert_eq!(table.unwrap(), [0, 1, 2, 3, 1, 0, 2, 3, 2, 2, 0, 3, 3, 3, 3, 0]);
        assert_eq!((penalty(&["land", "land"]), penalty(&["a", "b", "c"]), penalty(&[])), (None, None, None));
    }
}
