//! What a raster of codes calls them, and whether another raster or a legend agrees.

use std::collections::{BTreeMap, BTreeSet};

use icu_normalizer::ComposingNormalizerBorrowed;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// What stands between the words of a band's name.
const SEPARATORS: [char; 11] = [' ', '_', '-', ':', '.', '/', '=', '(', ')', '[', ']'];

const AFFIX_WORDS_MAX: usize = 4;

/// Codes with the names of their classes, as far as those are known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClassNames(BTreeSet<(u16, String)>);

/// The same for any case, and however accents are encoded.
pub(crate) fn folded(name: &str) -> String {
    ComposingNormalizerBorrowed::new_nfkc().normalize(name).to_lowercase()
}

/// The same for all ways to type a name. In one of a letter or two, such as a soil's or a climate's, the case may count.
pub(crate) fn plain(name: &str) -> String {
    if name.len() <= 2 {
        return name.into();
    }
    let name = folded(name);
    let is_digit = |at: usize| name.as_bytes().get(at).is_some_and(u8::is_ascii_digit);
    // The codes 1.11 and 11.1 differ.
    let is_in_a_code = |at: usize, sign| ".:/".contains(sign) && is_digit(at.wrapping_sub(1)) && is_digit(at + 1);
    name.char_indices()
        .filter(|&(at, it)| !SEPARATORS.contains(&it) || is_in_a_code(at, it))
        .map(|(_, it)| it)
        .collect()
}

/// What each of a raster's bands may be called elsewhere: its [`plain`] name, and that without any number of the words which
/// begin or end all of them, such as the `prob` in `prob_water` and `prob_trees`. A single band may drop its first word.
pub(crate) fn spellings(bands: &[String]) -> Vec<BTreeSet<String>> {
    let words: Vec<Vec<&str>> =
        bands.iter().map(|band| band.split(SEPARATORS).filter(|it| !it.is_empty()).collect()).collect();
    let named = || words.iter().filter(|words| !words.is_empty());
    let shared = |count: fn(&[&str], &[&str]) -> usize| named().zip(named().skip(1)).map(|(a, b)| count(a, b)).min();
    let before = shared(|a, b| a.iter().zip(b).take_while(|(a, b)| a == b).count());
    let before = before.unwrap_or(usize::from(bands.len() == 1));
    let after = shared(|a, b| a.iter().rev().zip(b.iter().rev()).take_while(|(a, b)| a == b).count());
    // A name may be a whole sentence.
    let counts = |shared: usize| (0..shared.min(AFFIX_WORDS_MAX)).chain([shared]);
    let of_band = |(band, words): (&String, &Vec<&str>)| {
        let cuts = counts(before).flat_map(|start| counts(after.unwrap_or(0)).map(move |end| (start, end))).skip(1);
        let stems = cuts.filter_map(|(start, end)| words.get(start..words.len().saturating_sub(end)));
        let stems = stems.flat_map(|stem| [plain(&stem.concat()), plain(&stem.join("."))]);
        stems.chain([plain(band)]).filter(|it| !it.is_empty()).collect()
    };
    bands.iter().zip(&words).map(of_band).collect()
}

/// The class that a single band of scores is called after, if any: its name without a date or a version, and without the
/// words that would suit any class. A season stays, since winter wheat is not spring wheat.
pub(crate) fn subject(band: &str) -> Option<String> {
    const OF_ANY_CLASS: &str = "band class confidence gray layer logit logits mask of output p pred prediction prob proba \
                                probabilities probability probs score scores sigmoid";
    const OF_A_YEAR: &str = "jan january feb february mar march apr april may jun june jul july aug august sep sept \
                             september oct october nov november dec december q1 q2 q3 q4";
    let name = folded(band);
    let is_in = |list: &str, word: &str| list.split(' ').any(|it| it == word);
    let digits = |word: &str| word.bytes().filter(u8::is_ascii_digit).count();
    let is_a_version = |word: &str| word.strip_prefix('v').is_some_and(|it| it.parse::<u32>().is_ok());
    let has_a_date = name.split(SEPARATORS).any(|word| digits(word) >= 4);
    let words = name.split(SEPARATORS).filter(|word| !has_a_date || 2 * digits(word) <= word.len());
    let (mut subject, mut months, mut is_in_a_version) = (String::new(), String::new(), false);
    for word in words.flat_map(around_a_year) {
        is_in_a_version = is_a_version(word) || (is_in_a_version && digits(word) == word.len());
        if is_in(OF_A_YEAR, word) {
            months.push_str(word);
        } else if !is_in_a_version && !is_in(OF_ANY_CLASS, word) {
            subject.push_str(word);
        }
    }
    // Such a word alone may be a class, as `mar` is in Spanish.
    [subject].into_iter().chain((!has_a_date).then_some(months)).find(|words| words.contains(char::is_alphabetic))
}

/// What a word has before a year and after it, or else the whole word.
fn around_a_year(word: &str) -> [&str; 2] {
    let is_a_year = |number: &&str| number.len() >= 4 && (number.starts_with("19") || number.starts_with("20"));
    let year = word.split(|it: char| !it.is_ascii_digit()).find(is_a_year);
    year.and_then(|year| word.split_once(year)).unwrap_or((word, "")).into()
}

impl FromIterator<(u16, String)> for ClassNames {
    fn from_iter<I: IntoIterator<Item = (u16, String)>>(classes: I) -> ClassNames {
        ClassNames(classes.into_iter().filter(|(_, name)| !name.trim().is_empty()).collect())
    }
}

fn code_of_item(key: &str) -> Option<u16> {
    key.strip_prefix("CLASS_")?.parse().ok()
}

impl ClassNames {
    /// From the XML of a VRT, of an `.aux.xml` or of a TIFF's metadata: GDAL's categories, and items such as `CLASS_3`.
    pub(crate) fn in_xml(root: roxmltree::Node, unescape: fn(&str) -> String) -> ClassNames {
        let lists = root.descendants().filter(|node| node.has_tag_name("CategoryNames"));
        let categories = lists.flat_map(|list| (0..=u16::MAX).zip(list.children().filter(|it| it.is_element())));
        let items = root.descendants().filter_map(|node| {
            let key = node.attribute("key").or(node.attribute("name"))?;
            Some((code_of_item(key)?, node))
        });
        categories.chain(items).map(|(code, node)| (code, unescape(node.text().unwrap_or_default()))).collect()
    }

    /// From an array's attributes: ours, CF's flags, or the items of the file that it was read from.
    pub(crate) fn in_attributes(attributes: &Value) -> ClassNames {
        let (names, codes): (Vec<_>, _) = match (&attributes["class_names"], &attributes["flag_meanings"]) {
            (Value::Array(names), _) => {
                (names.iter().map(|name| name.as_str().unwrap_or_default()).collect(), &attributes["class_values"])
            }
            (_, Value::String(names)) if attributes["flag_values"].is_array() => {
                (names.split_whitespace().collect(), &attributes["flag_values"])
            }
            _ => {
                let items = attributes.as_object().into_iter().flatten();
                // rioxarray makes a number of whatever looks like one.
                let text = |name: &Value| name.as_str().map_or_else(|| name.to_string(), str::to_owned);
                return items.filter_map(|(key, name)| Some((code_of_item(key)?, text(name)))).collect();
            }
        };
        let code = |index: usize| if codes.is_null() { index as u64 } else { codes[index].as_u64()? }.try_into().ok();
        names.into_iter().enumerate().filter_map(|(index, name)| Some((code(index)?, name.into()))).collect()
    }

    /// Each code with its name.
    pub fn iter(&self) -> impl Iterator<Item = &(u16, String)> {
        self.0.iter()
    }

    /// Whether none is known.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes in those of another raster, or says which class has another code there.
    pub fn join(&mut self, other: &ClassNames) -> Result<(), String> {
        if other.0.is_subset(&self.0) {
            return Ok(());
        }
        let (own, others) = (self.codes_by_name(), other.codes_by_name());
        for (code, name) in other.iter() {
            let key = plain(name);
            if let Some(elsewhere) = own.get(&key).filter(|it| it.is_disjoint(&others[&key])).and_then(BTreeSet::first)
            {
                return Err(format!("{name:?} has the code {code} in it, and {elsewhere} in the other inputs"));
            }
        }
        self.0.extend(other.iter().cloned());
        Ok(())
    }

    /// The same for another part of one raster, in which a code cannot stand for two classes either.
    pub fn join_part(&mut self, other: &ClassNames) -> Result<(), String> {
        if other.0.is_subset(&self.0) {
            return Ok(());
        }
        let is_shared = |code| self.called(code).any(|own| other.called(code).any(|it| plain(it) == plain(own)));
        let renamed = other.iter().find_map(|(code, name)| {
            let elsewhere = self.called(*code).next().filter(|_| !is_shared(*code))?;
            Some(format!("the code {code} is {name:?} in it, and {elsewhere:?} in the other inputs"))
        });
        self.join(other).and(renamed.map_or(Ok(()), Err))
    }

    fn called(&self, code: u16) -> impl Iterator<Item = &str> {
        self.0.range((code, String::new())..).take_while(move |(it, _)| *it == code).map(|(_, name)| &**name)
    }

    fn codes_by_name(&self) -> BTreeMap<String, BTreeSet<u16>> {
        let mut codes = BTreeMap::<_, BTreeSet<_>>::new();
        for (code, name) in self.iter() {
            codes.entry(plain(name)).or_default().insert(*code);
        }
        codes
    }
}
