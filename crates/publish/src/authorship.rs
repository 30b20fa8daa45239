//! Finds the published outputs that some files belong to, and who has written those.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::path::Path;

use seamline_io::access;
use seamline_store::Place;

use crate::files;
use crate::layout::{HIDDEN, number_in};
use crate::log::{Event, Log};
use crate::state::{Area, Author, DraftId, Version};
use crate::storage::Detail;

/// Whose a file is of which the log knows nothing, given its output and whether it lies at OUT itself.
type Unlogged = Box<dyn Fn(&Path, bool) -> io::Result<Option<Author>>>;

/// Collects the authors of many files. It lists each folder's logs once.
pub struct Authorship {
    /// For each folder, the outputs in it that have logs.
    logged: HashMap<String, HashSet<String>>,
    met: HashSet<(String, Portion)>,
    heirs: HashMap<String, Heirs>,
    unlogged: Unlogged,
    authors: Vec<(String, Author)>,
}

/// Where among an output's files one lies.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Portion {
    Out,
    /// With the kept version of this number.
    Kept(u64),
    /// Among the files of a draft, with the number of the latest version that has taken over this very file, if any has.
    Draft(DraftId, Option<u64>),
    Other,
}

/// For each piece that a version shows of an earlier draft, the number of the latest that does.
pub(crate) type Heirs = HashMap<(DraftId, String), u64>;

impl Authorship {
    /// `unlogged` says who has written an output before it had a log. It is told whether the file lies at OUT itself.
    pub fn new(unlogged: impl Fn(&Path, bool) -> io::Result<Option<Author>> + 'static) -> Authorship {
        let (logged, met, heirs, authors) = Default::default();
        Authorship { logged, met, heirs, unlogged: Box::new(unlogged), authors }
    }

    /// Looks at a path without links, or a URL.
    pub fn add(&mut self, file: &Path) -> io::Result<()> {
        let file = file.to_string_lossy();
        let parts: Vec<&str> = file.trim_end_matches('/').split('/').collect();
        // A bucket's name is no output's.
        for at in if file.contains("://") { 3 } else { 1 }..parts.len() {
            if let Some((name, portion)) = output_of(&parts[at..]) {
                let piece = if let [_, _, piece] = parts[at..] { Some(without_sidecar(piece)) } else { None };
                self.add_output(&parts[..at].join("/"), name, portion, piece)?;
            }
        }
        Ok(())
    }

    fn add_output(&mut self, folder: &str, name: &str, mut portion: Portion, piece: Option<&str>) -> io::Result<()> {
        let has_log = match self.logged.entry(folder.into()) {
            Entry::Occupied(known) => known.get().contains(name),
            Entry::Vacant(new) => new.insert(outputs_in(folder)?).contains(name),
        };
        let output = format!("{folder}/{name}");
        if let (Portion::Draft(draft, heir), Some(piece), true) = (&mut portion, piece, has_log) {
            if !self.heirs.contains_key(&output) {
                self.heirs.insert(output.clone(), log_at(output.as_ref())?.heirs()?);
            }
            *heir = self.heirs[&output].get(&(*draft, piece.into())).copied();
        }
        let met = (output, portion);
        if self.met.contains(&met) {
            return Ok(());
        }
        let output = Path::new(&met.0);
        let (mut authors, is_all) = match has_log {
            true => log_at(output)?.authors_of(portion)?,
            false => (Vec::new(), false),
        };
        if !is_all {
            authors.extend((self.unlogged)(output, portion == Portion::Out)?);
        }
        // A mosaic may have millions of plain files, which are not worth remembering.
        if has_log || !authors.is_empty() {
            self.authors.extend(authors.into_iter().map(|author| (met.0.clone(), author)));
            self.met.insert(met);
        }
        Ok(())
    }

    /// Each output that has been met, with the author of what is or may still be there.
    pub fn into_authors(self) -> Vec<(String, Author)> {
        self.authors
    }
}

impl Log {
    /// Who may have written the files there, and whether nobody from before the log can have.
    fn authors_of(&self, portion: Portion) -> io::Result<(Vec<Author>, bool)> {
        let tail = &self.tail;
        let versions = match portion {
            Portion::Out if tail.is_pending => vec![tail.current.clone(), tail.replaced.clone()],
            Portion::Out => vec![tail.current.clone()],
            Portion::Kept(number) | Portion::Draft(_, Some(number)) => vec![self.version_numbered(number)?],
            Portion::Draft(draft, None) => vec![self.remaining_versions()?.into_iter().find(|it| it.draft == draft)],
            Portion::Other => vec![None],
        };
        // A copy of what was there before the log has no author.
        let is_known = |it: &Version| !it.is_foreign || it.author.user.is_some();
        let is_all = versions.iter().all(|it| it.as_ref().is_some_and(is_known));
        let mut authors = Vec::from_iter(versions.into_iter().flatten().map(|it| it.author));
        if !is_all {
            let versions = [&tail.current, &tail.replaced].into_iter().flatten().chain(tail.spares().map(|it| it.1));
            authors.extend(versions.map(|it| it.author.clone()));
            let claims = match portion {
                Portion::Draft(draft, _) if draft.claim.is_in_log_of(tail.at) => [draft.claim.number].into(),
                _ => tail.placers.clone(),
            };
            for claim in claims {
                if let Some(Event::Claim { author, .. }) = self.record(claim)?.map(|it| it.event) {
                    authors.push(author);
                }
            }
        }
        Ok((authors, is_all))
    }

    /// Found by bisection, since versions rise with the records.
    fn version_numbered(&self, number: u64) -> io::Result<Option<Version>> {
        let mut records = 1..self.tail.at.number + 1;
        while !records.is_empty() {
            let middle = records.start.midpoint(records.end);
            match self.record(middle)?.and_then(|it| it.state.current) {
                Some(version) if version.number == number => return Ok(Some(version)),
                Some(version) if version.number > number => records.end = middle,
                _ => records.start = middle + 1,
            }
        }
        Ok(None)
    }

    /// The versions that are still there.
    fn remaining_versions(&self) -> io::Result<Vec<Version>> {
        let tail = &self.tail;
        let recent = [&tail.current, &tail.replaced].into_iter().flatten().chain(tail.spares().map(|it| it.1));
        let mut versions = Vec::from_iter(recent.cloned());
        for commit in tail.retained.iter().filter_map(|(_, commit)| *commit) {
            versions.extend(self.record(commit)?.and_then(|it| it.state.current));
        }
        Ok(versions)
    }

    /// A version takes over whole folders, but shows only the latest piece of each name.
    pub(crate) fn heirs(&self) -> io::Result<Heirs> {
        let mut heirs = Heirs::new();
        for version in self.remaining_versions()? {
            let folders = Vec::from_iter(version.folders.iter().filter(|it| it.area == Area::Pieces));
            if folders.iter().all(|it| it.draft == version.draft) {
                continue;
            }
            let mut shown = HashMap::new();
            for (folder, found) in folders.iter().zip(self.list(&folders, Detail::Sizes)?) {
                // A piece that is lost may have hidden any earlier one.
                if files::essential(&found).count() < folder.parts {
                    shown.clear();
                }
                shown.extend(files::essential(&found).map(|(suffix, _)| (suffix[1..].to_owned(), folder.draft)));
            }
            for (piece, draft) in shown {
                let latest = heirs.entry((draft, piece)).or_default();
                *latest = version.number.max(*latest);
            }
        }
        Ok(heirs)
    }
}

fn log_at(output: &Path) -> io::Result<Log> {
    Log::unread(output).map_err(io::Error::other)?.reread()
}

fn without_sidecar(name: &str) -> &str {
    [".msk.ovr", ".ovr", ".msk", ".aux.xml"].iter().find_map(|ending| name.strip_suffix(ending)).unwrap_or(name)
}

/// The output in a folder that a file may belong to, by the file's path from there.
fn output_of<'a>(path: &[&'a str]) -> Option<(&'a str, Portion)> {
    let draft = |name| DraftId::parse(name).map_or(Portion::Other, |draft| Portion::Draft(draft, None));
    match *path {
        [HIDDEN, name, "kept", kept, ..] => Some((name, number_in(kept).map_or(Portion::Other, Portion::Kept))),
        [HIDDEN, name, "drafts" | "extras" | "originals", folder, ..] => Some((name, draft(folder))),
        [HIDDEN, name, ..] => Some((name, Portion::Other)),
        [name] => Some((without_sidecar(name), Portion::Out)),
        [name, ..] if name.to_ascii_lowercase().ends_with(".zarr") => Some((name, Portion::Out)),
        [name, folder, ..] => Some((name.strip_suffix(".pieces")?, draft(folder))),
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
