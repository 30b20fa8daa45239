//! A path or a URL. Every byte of a raster passes here, and so through [`seamline_io::access`].

mod bucket;
mod coming;
mod listing;
mod lookups;
mod object;
mod once;
mod remote;
mod site;
mod stamp;
mod state;
mod store;
mod trickles;
mod turns;
mod versionless;

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use seamline_io::memory::{self, Reservation};
use seamline_io::{Directory, Files, access};
use seamline_model::InputError;
use serde::{Deserialize, Serialize};

pub use bucket::{Bucket, Cloud, Tagged, Upload};
pub use coming::{Coming, GAP_BYTES_MAX, REQUEST_BYTES_MAX, spans};
pub use lookups::Lookups;
pub use object::{Object, ReadAt, ReadFirst};
pub use once::WriteOnceFolder;
use remote::{Remote, Whole};
pub use site::usual_delay;
pub use stamp::{ListedFile, Stamp};
pub use state::StateFolder;
pub use store::Held;
pub use store::{holding_stores, reread_store_settings};

/// A file that is held whole, such as a legend or a Zarr's metadata.
pub struct Text {
    pub bytes: Bytes,
    /// Enough for the bytes, and for what a parser makes of them.
    pub reservation: Reservation,
}

/// The scheme in the name of an array that this process lends to its own jobs.
pub const LENT_SCHEME: &str = "array";

/// How GDAL spells our URLs.
const GDAL_PREFIXES: [(&str, &str); 4] =
    [("/vsis3/", "s3://"), ("/vsigs/", "gs://"), ("/vsiaz/", "az://"), ("/vsicurl/", "")];

/// Nanoseconds since 1970, by the clock of whoever keeps the file.
pub type Moment = i64;

/// How often a walk has come to each folder by a link. A few links that fan out could otherwise make it take exponential time.
#[derive(Default)]
pub struct Visits(HashMap<(u64, u64), usize>);

impl Visits {
    const MAX: usize = 4096;

    /// Refuses a folder that has come too often. Anything else at that path does not count.
    pub fn count(&mut self, path: &Path) -> io::Result<()> {
        if !path.is_symlink() {
            return Ok(());
        }
        let found = access::to_read(path).and_then(|path| path.metadata());
        let Some(folder) = found.ok().filter(|found| found.is_dir()) else { return Ok(()) };
        let visits = self.0.entry((folder.dev(), folder.ino())).or_default();
        *visits += 1;
        if *visits > Visits::MAX {
            return Err(io::Error::other(format!("links lead to one folder in more than {} ways", Visits::MAX)));
        }
        Ok(())
    }
}

/// A whole file.
pub struct Fetched {
    pub stamp: Stamp,
    /// Unless it is too long.
    pub bytes: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    /// Absolute.
    Path(PathBuf),
    /// Without a password, a query or a last slash.
    Url(String),
}

fn is_folder(path: &Path) -> io::Result<bool> {
    Ok(access::look(path)?.is_some_and(|found| found.is_dir()))
}

impl Place {
    /// Takes GDAL's spellings of URLs too, since VRTs are full of them.
    pub fn parse(name: &str) -> Result<Place, String> {
        let respelt = GDAL_PREFIXES.iter().find_map(|(gdal, ours)| Some(format!("{ours}{}", name.strip_prefix(gdal)?)));
        let name = respelt.unwrap_or_else(|| name.to_owned());
        let Some((scheme, rest)) = name.split_once("://") else {
            return access::absolute(&name)
                .map(|path| Place::Path(path.components().collect()))
                .map_err(|why| format!("{name}: {why}"));
        };
        // A job's description is shown to other users, so the URL must not be repeated even here.
        if rest.contains('?') || rest.split('/').next().is_some_and(|host| host.contains('@')) {
            let fix = "use s3://, with the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or download the file";
            return Err(format!("a URL with a password or a query would show its secret to other users; {fix}"));
        }
        match scheme {
            "s3" | "gs" | "az" | "https" | "http" | LENT_SCHEME => {
                Ok(Place::Url(name.trim_end_matches('/').to_owned()))
            }
            _ => Err(format!("{name}: {scheme}:// is not known; give a path, https://, s3://, gs:// or az://")),
        }
    }

    /// What lies at a relative path from this folder.
    pub fn join(&self, relative: &str) -> Place {
        match self {
            Place::Path(path) => Place::Path(path.join(relative)),
            Place::Url(_) => relative.split('/').fold(self.clone(), |place, part| match part {
                "" | "." => place,
                ".." => place.parent(),
                _ => Place::Url(format!("{place}/{part}")),
            }),
        }
    }

    pub fn parent(&self) -> Place {
        match self {
            Place::Path(path) => Place::Path(path.parent().unwrap_or(path).into()),
            Place::Url(url) => {
                Place::Url(url.rsplit_once('/').map(|(up, _)| up).filter(|up| up.contains("://")).unwrap_or(url).into())
            }
        }
    }

    pub fn file_name(&self) -> String {
        self.to_string().rsplit('/').next().unwrap_or_default().to_owned()
    }

    /// The neighbour whose name is this one's with more at the end.
    pub fn with_suffix(&self, suffix: &str) -> Place {
        self.parent().join(&(self.file_name() + suffix))
    }

    /// Its name as GDAL's commands take it in a shell.
    pub fn for_gdal(&self) -> String {
        let name = self.to_string();
        let respelt = GDAL_PREFIXES.iter().find_map(|(gdal, ours)| Some(format!("{gdal}{}", name.strip_prefix(ours)?)));
        let name = respelt.filter(|_| matches!(self, Place::Url(_))).unwrap_or(name);
        shlex::try_quote(&name).unwrap_or_default().into_owned()
    }

    /// The advice for any raster that GDAL can read and we cannot.
    pub fn how_to_convert(&self) -> String {
        format!("convert it with: gdal_translate -of COG -co COMPRESS=ZSTD -co BIGTIFF=YES {} OUT.tif", self.for_gdal())
    }

    pub fn invalid(&self, why: impl fmt::Display) -> InputError {
        InputError::Invalid(format!("{self}: {why}"))
    }

    pub fn unreadable(&self, why: impl fmt::Display) -> InputError {
        InputError::Unreadable(format!("{self} cannot be read: {why}"))
    }

    pub fn changed(&self) -> InputError {
        seamline_io::changed(&self.to_string())
    }

    /// Opens the file for reads of parts of it, or gives `None` if there is none.
    pub fn open(&self) -> Result<Option<Object>, InputError> {
        self.open_for(ReadFirst::Start)
    }

    /// The same for a reader that begins with this part.
    pub fn open_for(&self, part: ReadFirst) -> Result<Option<Object>, InputError> {
        match self {
            Place::Path(path) => {
                let blob = Directory::new(path.parent().unwrap_or(path)).open(&self.file_name())?;
                Ok(blob.map(|blob| Object::local(self.clone(), blob)))
            }
            Place::Url(url) => Remote::to_read(url)
                .and_then(|remote| Object::remote(self.clone(), remote, part))
                .map_err(|why| self.unreadable(why)),
        }
    }

    /// [Opens](Place::open) a file that is only looked for.
    pub fn open_sidecar(&self) -> Result<Option<Object>, InputError> {
        match self {
            Place::Path(_) => self.open(),
            Place::Url(_) if Lookups::find(self) == Some(None) => Ok(None),
            Place::Url(url) => self.look_for(url, |remote| Object::remote(self.clone(), remote, ReadFirst::Start)),
        }
    }

    /// The [text](Place::text) of a file that is only looked for.
    pub fn sidecar_text(&self) -> Result<Option<Text>, InputError> {
        match self {
            Place::Path(_) => self.text(),
            Place::Url(url) => {
                if let Some(known) = Lookups::find(self) {
                    let text = |bytes: Bytes| {
                        self.room_for_text()(bytes.len() as u64).and_then(|room| self.make_text(bytes, room))
                    };
                    return known.map(text).transpose();
                }
                let found = self.look_for(url, |remote| remote.get(self.room_for_text()))?.transpose()?;
                Lookups::note(self, found.as_ref().map(|(bytes, ..)| bytes.clone()));
                found.map(|(bytes, _, reservation)| self.make_text(bytes, reservation)).transpose()
            }
        }
    }

    /// To those who may not list it, a store says "denied" of what it does not have. Our own refusal is still an error,
    /// and so is that of a file which is known to be there.
    fn look_for<T>(
        &self,
        url: &str,
        ask: impl FnOnce(Remote) -> io::Result<Option<T>>,
    ) -> Result<Option<T>, InputError> {
        let remote = Remote::to_read(url).map_err(|why| self.unreadable(why))?;
        match ask(remote.clone()) {
            Err(denial) if denial.kind() == ErrorKind::PermissionDenied => match remote.is_there_though_denied() {
                Ok(true) => Err(self.unreadable(format!("{denial}; it is there and counts, so allow it to be read"))),
                Err(why) if why.kind() != ErrorKind::PermissionDenied => Err(self.unreadable(why)),
                _ => Ok(None),
            },
            answer => answer.map_err(|why| self.unreadable(why)),
        }
    }

    /// The whole of a file that describes others.
    pub fn text(&self) -> Result<Option<Text>, InputError> {
        let found = self.get(self.room_for_text())?;
        found.map(|(bytes, _, reservation)| self.make_text(bytes, reservation)).transpose()
    }

    fn room_for_text(&self) -> impl FnOnce(u64) -> Result<Reservation, InputError> {
        let place = self.clone();
        move |size| memory::reserve(size, place)
    }

    fn make_text(&self, bytes: Bytes, mut reservation: Reservation) -> Result<Text, InputError> {
        reservation.grow(memory::parsed_bytes(&bytes), self)?;
        Ok(Text { bytes, reservation })
    }

    /// The whole file and its stamp, in one request, and what `admit` gave for its size.
    pub fn get<T>(&self, admit: impl FnOnce(u64) -> Result<T, InputError>) -> Result<Option<Whole<T>>, InputError> {
        match self {
            Place::Path(_) => {
                let Some(file) = self.open()? else { return Ok(None) };
                let admitted = admit(file.size())?;
                Ok(Some((file.read(0..file.size())?, file.listed_stamp(), admitted)))
            }
            Place::Url(url) => {
                let found = Remote::to_read(url).and_then(|remote| remote.get(admit));
                found.map_err(|why| self.unreadable(why))?.transpose()
            }
        }
    }

    /// Whole files, each if it has no more than so many bytes. Those at URLs are fetched side by side.
    pub fn get_each(files: Vec<(Place, u64)>) -> Vec<Result<Option<Fetched>, InputError>> {
        let start = |(place, bytes_max): &(Place, u64)| place.start_getting(*bytes_max, drop);
        Vec::from_iter(files.iter().map(start)).into_iter().map(Coming::wait).collect()
    }

    /// Begins to fetch the whole file, if it has no more than so many bytes. One on this machine is read at once.
    /// `on_arrival` is told its length, unless it is missing.
    pub fn start_getting(
        &self,
        bytes_max: u64,
        on_arrival: impl FnOnce(u64) + Send + 'static,
    ) -> Coming<Option<Fetched>> {
        if let Place::Url(url) = self {
            let started = Remote::to_read(url).and_then(|it| it.start_getting(self.clone(), bytes_max, on_arrival));
            return started.unwrap_or_else(|why| Coming::here(Err(self.unreadable(why))));
        }
        let read = |file: Object| {
            let bytes = (file.size() <= bytes_max).then(|| file.read(0..file.size())).transpose()?;
            on_arrival(bytes.as_ref().map_or(0, |bytes| bytes.len() as u64));
            Ok(Fetched { stamp: file.listed_stamp(), bytes })
        };
        Coming::here(self.open().and_then(|file| file.map(read).transpose()))
    }

    /// The names of the folders in this one. A web server does not tell.
    pub fn folders(&self) -> io::Result<Vec<String>> {
        match self {
            Place::Path(path) => {
                let mut folders = Vec::new();
                for entry in fs::read_dir(access::to_read(path)?)? {
                    let entry = entry?;
                    if !is_folder(&entry.path())? {
                        continue;
                    }
                    match entry.file_name().into_string() {
                        Ok(name) => folders.push(name),
                        Err(name) if name.as_encoded_bytes().starts_with(b".") => {}
                        Err(_) if fs::read_dir(access::to_read(entry.path())?)?.next().is_none() => {}
                        Err(name) => {
                            let why = format!("the name {name:?} is not UTF-8; rename it");
                            return Err(io::Error::new(io::ErrorKind::InvalidFilename, why));
                        }
                    }
                }
                Ok(folders)
            }
            Place::Url(url) => Remote::to_read(url)?.folders(),
        }
    }

    /// The names of all that is in this folder. There are none if it is no folder. A name that is not UTF-8 has
    /// replacement characters, so that whoever wants that file fails to open it.
    pub fn entries(&self) -> io::Result<Vec<String>> {
        match self {
            Place::Path(path) if !is_folder(&access::to_read(path)?)? => Ok(Vec::new()),
            Place::Path(path) => fs::read_dir(access::to_read(path)?)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
                .collect(),
            Place::Url(url) => Remote::to_read(url)?.entries(),
        }
    }

    /// Whether there is such a file.
    pub fn exists(&self) -> io::Result<bool> {
        Ok(self.open().map_err(io::Error::other)?.is_some())
    }

    /// Whether something of this very name exists. A store is not asked, and there only `*` is a wildcard.
    pub fn is_there(&self) -> Result<bool, InputError> {
        match self {
            Place::Path(path) => access::exists(path),
            Place::Url(url) => Ok(!url.contains('*')),
        }
    }

    pub fn is_on_the_web(&self) -> bool {
        matches!(self, Place::Url(url) if url.starts_with("http"))
    }

    /// The folders that the page of this one links to, as the index of any usual web server does.
    pub fn linked_folders(&self) -> Result<Vec<String>, InputError> {
        let Some(page) = self.sidecar_text()? else { return Ok(Vec::new()) };
        let page = page.as_str();
        let names = page.split("href=\"").skip(1).filter_map(|rest| rest.split_once('"')?.0.strip_suffix('/'));
        let names = names.map(|name| name.trim_start_matches("./"));
        Ok(names
            .filter(|name| !name.starts_with('.') && !name.is_empty() && !name.contains(['/', '?', '#']))
            .map(str::to_owned)
            .collect())
    }
}

impl Text {
    /// What cannot be decoded is replaced.
    pub fn as_str(&self) -> Cow<'_, str> {
        seamline_io::text::decode_lossy(&self.bytes)
    }
}

fn moment(seconds: i64, nanoseconds: i64) -> Moment {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Place::Path(path) => path.display().fmt(out),
            Place::Url(url) => url.fmt(out),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relative_path_never_leaves_its_host() {
        let folder = Place::parse("/vsis3/maps/a/b/").unwrap();
        assert_eq!(folder.join("./../c/d.tif").to_string(), "s3://maps/a/c/d.tif");
        assert_eq!(folder.join("../../../../other/d.tif").to_string(), "s3://maps/other/d.tif");
    }

    #[test]
    fn a_secret_in_a_url_is_refused_and_not_repeated() {
        for url in ["https://me:hush@maps.example/a.tif", "https://maps.example/a.tif?Signature=hush"] {
            assert!(!Place::parse(url).unwrap_err().contains("hush"));
        }
    }
}
