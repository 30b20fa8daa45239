//! Keys that a store allows and `object_store` does not, such as `tiles//run.log`. One of them would spoil a whole page
//! of a listing.
//!
//! Each is turned into a folder whose name has replacement characters. So it is in nobody's way, and whoever wants it
//! can still see that it is there.

use std::char::REPLACEMENT_CHARACTER;

use memchr::memmem;

/// The elements of a listing's entries, each with the element of its name. The entry for a folder comes second.
const S3: [(&str, &str); 2] = [("Contents", "Key"), ("CommonPrefixes", "Prefix")];
const AZURE: [(&str, &str); 2] = [("Blob", "Name"), ("BlobPrefix", "Name")];

/// A page of a listing that `object_store` can read.
pub fn with_strays_as_folders(mut page: Vec<u8>, is_azure: bool) -> Vec<u8> {
    let kinds @ [_, (folder, folder_name)] = if is_azure { AZURE } else { S3 };
    for (entry, name) in kinds {
        let tags = [format!("<{entry}>"), format!("</{entry}>"), format!("<{name}>"), format!("</{name}>")];
        let [start, end, name_start, name_end] = tags.each_ref().map(memmem::Finder::new);
        let (mut mended, mut copied) = (Vec::new(), 0);
        for first in start.find_iter(&page) {
            let Some(length) = end.find(&page[first..]).filter(|_| first >= copied) else { continue };
            let fields = &page[first..first + length];
            let key = name_start.find(fields).zip(name_end.find(fields));
            let key = key.and_then(|(from, to)| fields.get(from + name_start.needle().len()..to));
            if let Some(key) = key.and_then(mended_key) {
                mended.extend(&page[copied..first]);
                mended.extend(format!("<{folder}><{folder_name}>{key}</{folder_name}></{folder}>").bytes());
                copied = first + length + end.needle().len();
            }
        }
        if copied > 0 {
            mended.extend(&page[copied..]);
            page = mended;
        }
    }
    page
}

/// `None` if the key is an ordinary one. Both are quoted as XML.
fn mended_key(key: &[u8]) -> Option<String> {
    let key = String::from_utf8_lossy(key);
    let is_odd = |part: &str| ["", ".", ".."].contains(&part);
    let parts = key.strip_suffix('/').unwrap_or(&key).split('/');
    if !parts.clone().any(is_odd) && !key.bytes().any(|byte| byte.is_ascii_control() || byte == b'&') {
        return None;
    }
    let parts = parts.map(|part| if is_odd(part) { REPLACEMENT_CHARACTER.into() } else { without_controls(part) });
    let mended = Vec::from_iter(parts).join("/");
    (mended != key.strip_suffix('/').unwrap_or(&key)).then_some(mended)
}

fn without_controls(mut rest: &str) -> String {
    let mut text = String::new();
    while let Some(first) = rest.chars().next() {
        let reference = rest.strip_prefix("&#").and_then(|after| after.split_once(';')).and_then(|(number, after)| {
            let code = number.strip_prefix('x').map_or(number.parse(), |hex| u8::from_str_radix(hex, 16));
            code.ok().filter(u8::is_ascii_control).map(|_| after)
        });
        text.push(if reference.is_some() || first.is_ascii_control() { REPLACEMENT_CHARACTER } else { first });
        rest = reference.unwrap_or(&rest[first.len_utf8()..]);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_that_no_path_can_name_become_folders() {
        let object = |key: &str| format!("<Contents><Key>{key}</Key><Size>1</Size></Contents>");
        let folder = |key: &str| format!("<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>");
        let sound = [object("a/b &amp; c&#233;.tif"), object("a/marker/"), object("a/.b"), folder("a/b/")].concat();
        for (stray, mended) in
            [("a//b", "a/�/b"), ("/a", "�/a"), ("a/../b", "a/�/b"), ("a&#x0D;", "a�"), ("a//", "a/�")]
        {
            for entry in [object(stray), folder(stray)] {
                let page = with_strays_as_folders(format!("{sound}{entry}{sound}").into(), false);
                assert_eq!(String::from_utf8(page).unwrap(), format!("{sound}{}{sound}", folder(mended)));
            }
        }
    }
}
