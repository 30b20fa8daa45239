//! Goes on with a listing whose page says that more keys follow, and has no token to ask for them.
//!
//! A store that has only S3's first ListObjects answers so, and `object_store` would take that page for the last. Such a
//! page gets a token of ours, which holds its last name. A request with that token asks for the names after that one.

use std::io;

use memchr::memmem;
use roxmltree::Document;

const TOKEN_START: &str = "seamline-marker-";
const TOKEN_TAG: &str = "NextContinuationToken";

/// Whether a token is one of ours.
pub fn is_marker(token: &str) -> bool {
    token.starts_with(TOKEN_START)
}

/// The address to ask in place of one that has a token of ours. It names the marker as both versions of ListObjects do.
pub fn uri_with_marker(uri: &http::Uri) -> Option<http::Uri> {
    let mut pairs = uri.query()?.split('&');
    let token = pairs.find_map(|pair| pair.strip_prefix("continuation-token=")?.strip_prefix(TOKEN_START))?;
    let marker = String::from_utf8(hex::decode(token).ok()?).ok()?;
    let mut url = url::Url::parse(&uri.to_string()).ok()?;
    let is_kept = |(name, _): &(String, String)| !["continuation-token", "start-after"].contains(&name.as_str());
    let kept = Vec::from_iter(url.query_pairs().into_owned().filter(is_kept));
    url.query_pairs_mut().clear().extend_pairs(kept).append_pair("marker", &marker).append_pair("start-after", &marker);
    url.as_str().parse().ok()
}

/// A page that has a token if more keys follow. `query` is that of its request.
pub fn with_token(page: Vec<u8>, query: &str) -> io::Result<Vec<u8>> {
    let is_truncated = text_of(&page, "IsTruncated").eq_ignore_ascii_case(b"true");
    if !is_truncated || !text_of(&page, TOKEN_TAG).is_empty() {
        return Ok(page);
    }
    let stuck = || io::Error::other("the store says that its listing is cut short, and does not give the rest");
    let text = str::from_utf8(&page).map_err(|_| stuck())?.trim_start();
    let document = Document::parse(text).map_err(|_| stuck())?;
    let root = document.root_element();
    let asked = url::form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "marker");
    let marker = last_name(root).filter(|&last| asked.is_none_or(|(_, asked)| *asked != *last)).ok_or_else(stuck)?;
    let start = root.first_child().ok_or_else(stuck)?.range().start;
    let empty_token = root.children().find(|field| field.has_tag_name(TOKEN_TAG));
    let replaced = empty_token.map_or(start..start, |field| field.range());
    let mut mended = text.to_owned();
    mended.replace_range(replaced, &format!("<{TOKEN_TAG}>{TOKEN_START}{}</{TOKEN_TAG}>", hex::encode(marker)));
    Ok(mended.into())
}

/// That of the first such element, or nothing. It does not parse the page, which is long.
fn text_of<'a>(page: &'a [u8], tag: &str) -> &'a [u8] {
    let start = format!("<{tag}>");
    let rest = memmem::find(page, start.as_bytes()).map_or(&[][..], |place| &page[place + start.len()..]);
    rest[..memchr::memchr(b'<', rest).unwrap_or(0)].trim_ascii()
}

/// The store's own marker, or else the last of the page's keys and folders.
fn last_name<'a>(root: roxmltree::Node<'a, '_>) -> Option<&'a str> {
    let fields = root.children().filter(|entry| entry.has_tag_name("Contents") || entry.has_tag_name("CommonPrefixes"));
    let names = fields.flat_map(|entry| entry.children());
    let names = names.filter(|field| field.has_tag_name("Key") || field.has_tag_name("Prefix"));
    let stated = root.children().find(|field| field.has_tag_name("NextMarker")).and_then(|field| field.text());
    stated.or_else(|| names.filter_map(|field| field.text()).max())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(head: &str) -> Vec<u8> {
        let entries =
            "<Contents><Key>a/b &amp; c</Key></Contents><CommonPrefixes><Prefix>a/a/</Prefix></CommonPrefixes>";
        format!("<ListBucketResult><Prefix>z</Prefix>{head}{entries}</ListBucketResult>").into()
    }

    /// The query of the request that follows such a page.
    fn next_query(head: &str) -> Option<String> {
        let mended = with_token(page(head), "list-type=2").unwrap();
        let token = str::from_utf8(text_of(&mended, TOKEN_TAG)).unwrap();
        assert!(memmem::find_iter(&mended, b"<NextContinuationToken").count() <= 1);
        let uri = format!("http://store/bucket?continuation-token={token}&list-type=2&start-after=a").parse().unwrap();
        uri_with_marker(&uri).map(|uri| uri.query().unwrap().into())
    }

    #[test]
    fn a_truncated_page_without_a_token_is_followed_from_its_last_name() {
        let after_the_key = "list-type=2&marker=a%2Fb+%26+c&start-after=a%2Fb+%26+c";
        for rest in ["", "<NextContinuationToken/>", "<NextMarker></NextMarker>"] {
            assert_eq!(next_query(&format!("<IsTruncated> True </IsTruncated>{rest}")).unwrap(), after_the_key);
        }
        let stated = next_query("<IsTruncated>true</IsTruncated><NextMarker>b</NextMarker>");
        assert_eq!(stated.unwrap(), "list-type=2&marker=b&start-after=b");
    }

    #[test]
    fn other_pages_are_left_alone() {
        let with_a_token = "<IsTruncated>true</IsTruncated><NextContinuationToken>1</NextContinuationToken>";
        for head in ["", "<IsTruncated>false</IsTruncated>", with_a_token] {
            assert_eq!(with_token(page(head), "").unwrap(), page(head));
            assert_eq!(next_query(head), None);
        }
    }

    #[test]
    fn a_listing_that_does_not_advance_is_an_error() {
        assert!(with_token(page("<IsTruncated>true</IsTruncated>"), "marker=a%2Fb+%26+c").is_err());
        assert!(with_token(b"<List><IsTruncated>true</IsTruncated></List>".into(), "").is_err());
    }
}
