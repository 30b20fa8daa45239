//! The variables of this process, as the clouds' tools and GDAL read them.

pub fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

pub fn is_on(name: &str) -> Option<bool> {
    variable(name).map(|value| ["yes", "true", "on", "1"].contains(&&*value.to_ascii_lowercase()))
}
