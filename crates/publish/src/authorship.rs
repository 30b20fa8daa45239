//! Finds the published outputs that some files belong to, and who has written those.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::path::Path;

use seamline_io::access;
use seamline_store::Place;

use crate::layout::HIDDEN;
use crate::log::Log;
use crate::state::Author;

/// Collects the authors of many files. It lists each folder's logs once, and reads each log once.
#[derive(Default)]
pub struct Authorship {
    /// For each folder, the outputs in it whose logs have yet to be read, and apart from those the same for kept versions.
    unread: HashMap<(String, bool), HashSet<String>>,
    authors: Vec<(String, Author)>,
}

impl Authorship {
    /// Looks at a path without links, or a URL.
    pub fn add(&mut self, file: &Path) -> io::Result<()> {
        let file = file.to_string_lossy();
        let parts: Vec<&str> = file.trim_end_matches('/').split('/').collect();
        // A bucket's name is no output's.
        for at in if file.contains("://") { 3 } else { 1 }..parts.len() {
            if let Some(name) = output_of(&parts[at..]) {
                self.add_output(&parts[..at].join("/"), name, parts[at] == HIDDEN)?;
            }
        }
        Ok(())
    }

    fn add_output(&mut self, folder: &str, name: &str, is_kept: bool) -> io::Result<()> {
        let unread = match self.unread.entry((folder.into(), is_kept)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(outputs_in(folder)?),
        };
        if !unread.remove(name) {
            return Ok(());
        }
        let output = format!("{folder}/{name}");
        let state = Log::unread(output.as_ref()).map_err(io::Error::other)?.reread()?.tail;
        let versions = [&state.current, &state.replaced]
            .into_iter()
            .flatten()
            .chain(state.spares().map(|it| it.1).filter(|_| is_kept));
        self.authors.extend(versions.map(|version| (output.clone(), version.author.clone())));
        Ok(())
    }

    /// Each output that has been met, with the author of what is or may still be there.
    pub fn into_authors(self) -> Vec<(String, Author)> {
        self.authors
    }
}

/// The output in a folder that a file may belong to, by the file's path from there.
fn output_of<'a>(path: &[&'a str]) -> Option<&'a str> {
    match *path {
        [HIDDEN, name, ..] => Some(name),
        [name] => Some([".ovr", ".msk"].iter().find_map(|ending| name.strip_suffix(ending)).unwrap_or(name)),
        [name, ..] if name.to_ascii_lowercase().ends_with(".zarr") => Some(name),
        [name, ..] => name.strip_suffix(".pieces"),
        [] => None,
    }
}

/// Nodes publish neither on a web server, nor where they may neither write nor list.
fn outputs_in(folder: &str) -> io::Result<HashSet<String>> {
    let logs = Place::parse(&format!("{folder}/{HIDDEN}")).map_err(io::Error::other)?;
    if logs.is_on_the_web() {
        return Ok(HashSet::new());
    }
    let may_publish = || match &logs {
        Place::Path(path) => access::to_write(path).is_ok(),
        Place::Url(url) => access::url_to_write(url).is_ok(),
    };
    match logs.entries() {
        Err(refusal) if refusal.kind() == ErrorKind::PermissionDenied && !may_publish() => Ok(HashSet::new()),
        names => Ok(names?.into_iter().collect()),
    }
}
