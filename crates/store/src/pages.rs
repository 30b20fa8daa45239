//! Reads the objects on a page of S3's listing several times as fast as `object_store`, whose general parser would take most
//! of the time to list a large Zarr. A page with anything unusual on it is left to that parser.

use memchr::memmem::Finder;
use object_store::ObjectMeta;
use object_store::path::Path as Key;

/// The objects on a page, and the page without them.
pub fn take_objects(page: &[u8]) -> Option<(Vec<ObjectMeta>, Vec<u8>)> {
    let page = str::from_utf8(page).ok().filter(|page| Finder::new("<!").find(page.as_bytes()).is_none())?;
    let [start, end] = ["<Contents>", "</Contents>"].map(Finder::new);
    let fields = ["<Key>", "<LastModified>", "<ETag>", "<Size>"].map(Finder::new);
    let (mut objects, mut rest, mut copied) = (Vec::new(), Vec::new(), 0);
    while let Some(gap) = start.find(&page.as_bytes()[copied..]) {
        let entry = &page[copied + gap..];
        let entry = &entry[..end.find(entry.as_bytes())? + end.needle().len()];
        let [key, time, tag, size] = fields.each_ref().map(|field| text_of(entry, field));
        let key = key.filter(|key| !key.contains('&') && !key.starts_with('/'))?;
        objects.push(ObjectMeta {
            location: Key::parse(key).ok()?,
            last_modified: time?.parse().ok()?,
            size: size?.parse().ok()?,
            e_tag: Some(unquoted(tag?)?),
            version: None,
        });
        rest.extend(&page.as_bytes()[copied..copied + gap]);
        copied += gap + entry.len();
    }
    rest.extend(&page.as_bytes()[copied..]);
    Some((objects, rest))
}

fn text_of<'a>(entry: &'a str, field: &Finder) -> Option<&'a str> {
    let rest = &entry[field.find(entry.as_bytes())? + field.needle().len()..];
    Some(&rest[..memchr::memchr(b'<', rest.as_bytes())?]).filter(|text| !text.is_empty() && text.trim_ascii() == *text)
}

/// An ETag has quotation marks at its ends, which stores spell in several ways.
fn unquoted(tag: &str) -> Option<String> {
    let inner = ["&quot;", "&#34;"].iter().find_map(|mark| tag.strip_prefix(mark)?.strip_suffix(mark));
    let tag = inner.map_or_else(|| tag.to_owned(), |inner| ["\"", inner, "\""].concat());
    (!tag.contains('&')).then_some(tag)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(key: &str, tag: &str) -> String {
        let entry = format!(
            "<Contents><Key>{key}</Key><LastModified>2024-01-01T00:00:07.000Z</LastModified><ETag>{tag}</ETag>\
             <Size>12</Size><Owner><ID>1</ID></Owner></Contents>"
        );
        format!("<List><Prefix>a/</Prefix>{entry}{entry}<Next>b</Next></List>")
    }

    #[test]
    fn the_objects_are_taken_and_the_rest_of_the_page_stays() {
        for tag in ["&quot;ab&quot;", "&#34;ab&#34;", "\"ab\""] {
            let (objects, rest) = take_objects(page("a/é 0.1", tag).as_bytes()).unwrap();
            let [_, last] = &objects[..] else { panic!("{objects:?}") };
            assert_eq!((last.location.as_ref(), last.size, last.e_tag.as_deref()), ("a/é 0.1", 12, Some("\"ab\"")));
            assert_eq!(last.last_modified.timestamp(), 1_704_067_207);
            assert_eq!(rest, b"<List><Prefix>a/</Prefix><Next>b</Next></List>");
        }
    }

    #[test]
    fn an_unusual_page_is_left_to_the_general_parser() {
        let odd = [
            ("a&amp;b", "1"),
            ("a//b", "1"),
            ("/a", "1"),
            ("a ", "1"),
            ("<![CDATA[a]]>", "1"),
            ("a", "&lt;"),
            ("a", ""),
        ];
        assert!(odd.iter().all(|(key, tag)| take_objects(page(key, tag).as_bytes()).is_none()));
        assert!(take_objects(&page("a", "1").as_bytes()[..80]).is_none());
    }
}
