//! The variables of this process, as the clouds' tools and GDAL read them.

pub fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

pub fn is_on(name: &str) -> Option<bool> {
    variable(name).map(|value| ["yes", "true", "on", "1"].contains(&&*value.to_ascii_lowercase()))
}

/// Refuses a store's address that is no URL. `object_store` would panic at each request.
pub fn check_endpoint(endpoint: Option<String>, setting: &str) -> std::io::Result<()> {
    let is_url = |text: &str| {
        let has_host = url::Url::parse(text).is_ok_and(|url| ["http", "https"].contains(&url.scheme()));
        has_host && text.parse::<http::Uri>().is_ok_and(|uri| uri.scheme().is_some())
    };
    if endpoint.is_none_or(|endpoint| is_url(&endpoint)) {
        return Ok(());
    }
    Err(std::io::Error::other(format!("{setting} is no URL; write it as https://HOST:PORT or http://HOST:PORT")))
}
