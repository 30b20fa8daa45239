//! The smallest patch that each class may have, as users write it: `100,building=20,road=0`.

use std::cmp::Reverse;

use seamline_model::{InputError, Label};
use seamline_raster::Legend;
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// In a request it may be a plain number too.
pub(super) fn number_or_text<'de, D: Deserializer<'de>>(given: D) -> Result<Option<String>, D::Error> {
    Ok(Option::<Value>::deserialize(given)?.map(|value| value.as_str().map_or_else(|| value.to_string(), String::from)))
}

/// The pixels for each of so many classes. A class's own entry overrules its group's, and that the one without a name.
pub(super) fn by_class(text: &str, legend: &Legend, classes: usize) -> Result<Vec<u64>, InputError> {
    let invalid = |why: String| InputError::Invalid(format!("--min-area {why}"));
    let (mut entries, codes) = (Vec::new(), legend.code_table());
    for entry in text.split(',') {
        let (name, amount) = entry.rsplit_once('=').map_or((None, entry), |(name, amount)| (Some(name.trim()), amount));
        let pixels: u64 = amount.trim().parse().map_err(|_| {
            let fix =
                "write whole pixels, such as 100 or 100,road=0. The Python package's command also takes 25m2 and 0.5ha";
            invalid(format!("has {amount:?}; {fix}"))
        })?;
        let members = name.map_or_else(|| (0..classes).collect(), |name| legend.classes_called(name, classes));
        if let Some(name) = name.filter(|_| members.is_empty()) {
            return Err(invalid(format!("names {name:?}; give a name or a value of the legend's classes or groups")));
        }
        // Between a class and a group that has no other, only the name can decide.
        let is_own = |name: &str| match members[..] {
            [class] => legend.names().nth(class) == Some(name) || name.parse() == Ok(codes.code(class as Label)),
            _ => false,
        };
        let rank = (name.is_some(), Reverse(members.len()), name.is_some_and(is_own));
        let may_continue = |&(.., before): &(_, _, u64)| amount.starts_with('0') || (1..1000).contains(&before);
        let is_of_thousands =
            entry.len() == 3 && entry.bytes().all(|it| it.is_ascii_digit()) && entries.last().is_some_and(may_continue);
        let contradicts = |(other, theirs, area): &(_, _, _)| {
            (*other, theirs) == (rank, &members) && (*area != pixels || name.is_none())
        };
        if is_of_thousands {
            let fix = "write no commas in a number, and put the area for all classes first";
            return Err(invalid(format!("has {amount:?} after a comma; {fix}")));
        }
        if entries.iter().any(contradicts) {
            let fix = "give one, and write no commas in a number";
            return Err(invalid(format!("has two areas for {}; {fix}", name.unwrap_or("all classes"))));
        }
        entries.push((rank, members, pixels));
    }
    entries.sort_by_key(|&(rank, ..)| rank);
    let mut least = vec![0; classes];
    for (_, members, pixels) in entries {
        members.into_iter().for_each(|class| least[class] = pixels);
    }
    Ok(least)
}
