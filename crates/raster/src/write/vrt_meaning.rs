//! Knows the index of a `.vrt` by what it says, and not by its bytes.
//!
//! GDAL keeps a VRT's statistics in the file itself, which it then writes anew in its own spelling. So those, and the
//! differences of spelling that are known here, are left out. Any other difference counts as an edit.

use quick_xml::escape::unescape;
use quick_xml::events::{BytesStart, Event};
use seamline_model::InputError;
use seamline_store::{Object, Stamp};

use crate::Format;
use crate::georef::spelling;

/// The domain of the metadata that only we read, and its keys.
const DOMAIN: &str = "seamline";
const SEAL: &str = "SEAMLINE_SEAL";
const CHECKSUMS: &str = "SEAMLINE_CHECKSUMS";
const CRS: &str = "SEAMLINE_CRS_AS_WRITTEN";

const AXIS_MAPPING: &str = "dataAxisToSRSAxisMapping";

/// No index of ours comes near this.
const DEPTH_MAX: usize = 16;

/// What an index of ours says.
pub(super) struct Meaning {
    pub stamp: Stamp,
    /// That of [its pieces](super::corrections::seal_of).
    pub seal: Option<u64>,
    /// The [digest](super::corrections::digest_of_checksums) of theirs.
    pub checksums: Option<u64>,
}

/// An element that has been read as far as its end, or as its latest child.
#[derive(Default)]
struct Element {
    name: String,
    attributes: Vec<(String, String)>,
    text: String,
    children: Vec<(String, u64)>,
}

/// The metadata that [`Meaning::of`] looks for.
pub(super) fn seals(seal: u64, checksums: u64, crs: Option<&str>) -> String {
    let items = [(SEAL, seal), (CHECKSUMS, checksums), (CRS, hash_of_crs(crs.unwrap_or_default()))];
    let items = items.map(|(key, number)| format!("<MDI key=\"{key}\">{number}</MDI>\n"));
    format!("<Metadata domain=\"{DOMAIN}\">\n{}</Metadata>\n", items.concat())
}

fn hash_of_crs(crs: &str) -> u64 {
    Stamp::of(&crs.trim()).into()
}

impl Meaning {
    /// `None` unless the file is an index of ours.
    pub fn of_index(file: &Object) -> Result<Option<Meaning>, InputError> {
        if Format::of(&file.place.file_name()) != Some(Format::Vrt) {
            return Ok(None);
        }
        let text = file.place.text()?.ok_or_else(|| file.place.changed())?;
        Ok(Meaning::of(&text.as_str()))
    }

    /// The same from its text, of which no tree is made.
    pub fn of(text: &str) -> Option<Meaning> {
        let mut reader = quick_xml::Reader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        let mut open = vec![Element::default()];
        let mut own_items = Vec::new();
        let mut crs = None;
        loop {
            let start = reader.buffer_position() as usize;
            match reader.read_event().ok()? {
                Event::Start(_) if open.len() > DEPTH_MAX => return None,
                Event::Start(tag) => open.push(Element::begun_by(&tag)?),
                Event::End(_) => {
                    let mut element = open.pop()?;
                    element.text = unescape(&element.text).ok()?.trim().to_owned();
                    let is_at_top = open.len() == 2;
                    let parent = open.last_mut()?;
                    if parent.attribute("domain") == Some(DOMAIN) {
                        own_items.push((element.attribute("key")?.to_owned(), element.text.parse::<u64>().ok()?));
                    }
                    if element.name == "SRS" && is_at_top && crs.is_none() {
                        crs = Some(element);
                    } else if !element.says_nothing() {
                        parent.children.push((element.name.clone(), element.stamp().into()));
                    }
                }
                Event::Eof => break,
                // A comment counts too.
                _ => open.last_mut()?.text += text.get(start..reader.buffer_position() as usize)?,
            }
        }
        let own = |key: &str| own_items.iter().find(|(it, _)| it == key).map(|&(_, number)| number);
        let as_written = own(CRS)?;
        let crs = crs.map(|mut crs| {
            let is_as_written = hash_of_crs(&crs.text) == as_written;
            crs.text = spelling::normal_form(&crs.text, crs.attribute(AXIS_MAPPING), is_as_written);
            crs.attributes.retain(|(name, _)| name != AXIS_MAPPING);
            crs.stamp()
        });
        let [document] = <[Element; 1]>::try_from(open).ok()?;
        Some(Meaning { stamp: Stamp::of(&(document.stamp(), crs)), seal: own(SEAL), checksums: own(CHECKSUMS) })
    }
}

impl Element {
    fn begun_by(tag: &BytesStart) -> Option<Element> {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let mut attributes = Vec::new();
        for attribute in tag.attributes() {
            let attribute = attribute.ok()?;
            attributes.push((text(attribute.key.as_ref()), unescape(&text(&attribute.value)).ok()?.into_owned()));
        }
        attributes.sort();
        Some(Element { name: text(tag.name().as_ref()), attributes, ..Element::default() })
    }

    fn attribute(&self, name: &str) -> Option<&str> {
        self.attributes.iter().find(|(own, _)| own == name).map(|(_, value)| value.as_str())
    }

    /// Whether it is empty, or only repeats what can be read in the pieces.
    fn says_nothing(&self) -> bool {
        match self.name.as_str() {
            "Histograms" | "SourceProperties" => true,
            "MDI" => self.text.is_empty() || self.attribute("key").is_some_and(|key| key.starts_with("STATISTICS_")),
            "Metadata" | "Description" => self.text.is_empty() && self.children.is_empty(),
            _ => false,
        }
    }

    fn stamp(mut self) -> Stamp {
        if self.name == "GeoTransform" {
            let respell = |word: &str| word.trim().parse().map_or(word.to_owned(), |it: f64| format!("{:?}", it + 0.0));
            self.text = self.text.split(',').map(respell).collect::<Vec<_>>().join(",");
        }
        // Only children of one kind have an order, and items of metadata have none.
        self.children
            .sort_by_key(|(name, stamp)| (name.clone(), (name == "MDI" || name == "Metadata").then_some(*stamp)));
        Stamp::of(&(&self.name, &self.attributes, self.text.trim(), &self.children))
    }
}
