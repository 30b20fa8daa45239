//! Values in GDAL's XML.

use std::str::FromStr;

use roxmltree::Node;

pub(super) fn children<'a, 'x>(node: Node<'a, 'x>, tag: &str) -> impl Iterator<Item = Node<'a, 'x>> {
    node.children().filter(move |child| child.has_tag_name(tag))
}

pub(super) fn text_of<'a>(node: Node<'a, '_>, tag: &str) -> Option<&'a str> {
    children(node, tag).next()?.text().map(str::trim).filter(|text| !text.is_empty())
}

pub(super) fn number<T: FromStr>(text: Option<&str>) -> Result<Option<T>, String> {
    text.map(|text| text.parse().map_err(|_| format!("it has {text:?} where a number belongs"))).transpose()
}

/// Exactly `N` numbers, between commas.
pub(super) fn numbers<const N: usize>(text: &str) -> Option<[f64; N]> {
    text.split(',').map(|word| word.trim().parse().ok()).collect::<Option<Vec<f64>>>()?.try_into().ok()
}
