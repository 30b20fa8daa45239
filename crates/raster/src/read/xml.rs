//! Values in GDAL's XML.

use std::str::FromStr;

use quick_xml::events::Event;
use roxmltree::{Document, Node};

const DEPTH_MAX: usize = 64;
const NAMESPACES_MAX: usize = 32;

/// The parser recurses into each element, and copies all the namespaces in scope for each that declares one. So both
/// are limited first, which leaves its memory in proportion to the text.
pub(super) fn document(text: &str) -> Result<Document<'_>, String> {
    let not_xml = |error: &dyn std::fmt::Display| format!("it is not XML ({error})");
    let mut reader = quick_xml::Reader::from_str(text);
    let mut namespaces = Vec::new();
    loop {
        let event = reader.read_event().map_err(|error| not_xml(&error))?;
        if let Event::Start(tag) | Event::Empty(tag) = &event {
            namespaces.push(tag.windows(5).filter(|word| word == b"xmlns").count());
            if namespaces.len() > DEPTH_MAX || namespaces.iter().sum::<usize>() > NAMESPACES_MAX {
                return Err("its elements lie too deep in each other, or have too many namespaces".into());
            }
        }
        match event {
            Event::End(_) | Event::Empty(_) => drop(namespaces.pop()),
            Event::Eof => return Document::parse(text).map_err(|error| not_xml(&error)),
            _ => {}
        }
    }
}

/// GDAL does not mind the case of a name.
pub(super) fn children<'a, 'x>(node: Node<'a, 'x>, tag: &str) -> impl Iterator<Item = Node<'a, 'x>> {
    node.children().filter(move |child| child.tag_name().name().eq_ignore_ascii_case(tag))
}

pub(super) fn text_of<'a>(node: Node<'a, '_>, tag: &str) -> Option<&'a str> {
    children(node, tag).next()?.text().map(str::trim).filter(|text| !text.is_empty())
}

/// Whether a dataset or a band has an item of metadata, in any domain.
pub(super) fn has_item(node: Node, key: &str) -> bool {
    let mut items = children(node, "Metadata").flat_map(|domain| children(domain, "MDI"));
    items.any(|item| item.attribute("key").is_some_and(|own| own.eq_ignore_ascii_case(key)) && item.text().is_some())
}

/// Whether a dataset has ground control points, ArcGIS's too, or RPCs, or arrays of geolocation.
pub(super) fn has_control_points(root: Node) -> bool {
    root.descendants().any(|node| node.has_tag_name("GCP") || node.has_tag_name("SourceGCPs"))
        || children(root, "Metadata").any(|it| matches!(it.attribute("domain"), Some("RPC" | "GEOLOCATION")))
}

/// Makes XML of a text in which GDAL overlooks a bare `&` or a control character.
pub(super) fn mended(text: &str) -> String {
    let is_reference = |name: &str| {
        let is_number = |digits: &str| u32::from_str_radix(digits.trim_start_matches('x'), 16).is_ok();
        ["amp", "lt", "gt", "quot", "apos"].contains(&name) || name.strip_prefix('#').is_some_and(is_number)
    };
    let mut parts = text.split('&');
    let mut mended = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        mended += if part.split_once(';').is_some_and(|(name, _)| is_reference(name)) { "&" } else { "&amp;" };
        mended += part;
    }
    mended.retain(|it| !it.is_ascii_control() || "\t\n\r".contains(it));
    mended
}

pub(super) fn number<T: FromStr>(text: Option<&str>) -> Result<Option<T>, String> {
    text.map(|text| text.parse().map_err(|_| format!("it has {text:?} where a number belongs"))).transpose()
}

/// Exactly `N` numbers, between commas.
pub(super) fn numbers<const N: usize>(text: &str) -> Option<[f64; N]> {
    text.split(',').map(|word| word.trim().parse().ok()).collect::<Option<Vec<f64>>>()?.try_into().ok()
}
