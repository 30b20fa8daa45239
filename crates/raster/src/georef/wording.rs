//! Compares the texts of CRSs that have no [definition](super::wkt::Definition), such as those in Esri's wording.

/// The projections of the whole world that GeoTIFF's keys cannot hold, and that every dialect calls alike.
const OF_THE_WORLD: &str = "aitoff eckerti eckertii eckertiii eckertiv eckertv eckertvi equalearth gallstereographic \
                            mollweide naturalearth naturalearthii winkeli winkelii winkeltripel";

const MERIDIANS: [&str; 3] = ["centralmeridian", "longitudeofcenter", "longitudeofnaturalorigin"];

#[derive(PartialEq)]
pub(super) enum Word {
    Number(f64),
    /// Its letters and digits, in lower case.
    Name(String),
}

impl Word {
    fn of(text: &str) -> Word {
        let name = || text.chars().filter(char::is_ascii_alphanumeric).map(|sign| sign.to_ascii_lowercase()).collect();
        text.trim()
            .parse()
            .ok()
            .filter(|number: &f64| number.is_finite())
            .map_or_else(|| Word::Name(name()), Word::Number)
    }

    fn is(&self, name: &str) -> bool {
        matches!(self, Word::Name(own) if own == name)
    }
}

/// The words of a CRS from its datum on. Those before are titles, which tools choose as they like.
pub(super) fn without_title(wkt: &str) -> Vec<Word> {
    let parts = wkt[wkt.find("DATUM[").unwrap_or(0)..].split(['[', ']', ',']);
    parts.filter(|part| !part.trim().is_empty()).map(Word::of).collect()
}

/// Whether two texts, of any dialects, show the world in different projections or around different meridians.
pub(super) fn contradict(ours: &str, theirs: &str) -> bool {
    let outline = |wkt: &str| {
        let words = without_title(wkt);
        let after =
            |keys: &[&str]| words.windows(2).find(|pair| keys.iter().any(|key| pair[0].is(key))).map(|pair| &pair[1]);
        let method = after(&["projection", "method"])?;
        let meridian = if let Some(&Word::Number(degrees)) = after(&MERIDIANS) { degrees } else { 0.0 };
        Some((OF_THE_WORLD.split(' ').position(|name| method.is(name))?, meridian))
    };
    ours != theirs
        && outline(ours)
            .zip(outline(theirs))
            .is_some_and(|(ours, theirs)| ours.0 != theirs.0 || (ours.1 - theirs.1).abs() > 1e-9)
}
