//! A path or a URL. Every byte of a raster passes here, and so through [`seamline_io::access`].

mod object;
mod once;
mod remote;
mod store;

use std::borrow::Cow;
use std::collections::HashMap;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use seamline_io::memory::{self, Reservation};
use seamline_io::{Directory, Files, Seen, access};
use seamline_model::InputError;
use serde::{Deserialize, Serialize};

pub use object::{Object, ReadAt, Stamp};
pub use once::WriteOnceFolder;
pub use remote::{Listed, Versions};
use remote::{Remote, Whole};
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

/// The one rename or request that publishes something.
pub type LastStep = Box<dyn FnOnce(Replaced) -> io::Result<()> + Send>;

/// What a [`LastStep`] is to replace.
#[derive(Clone)]
pub struct Replaced {
    /// The [version](Place::version) of an object.
    pub version: Option<String>,
    /// Its generation in Google's store, if anything else must stay.
    pub generation: Option<u64>,
    /// What was on a disk, if anything else must stay.
    seen: Option<Seen>,
    /// Whether anything else must stay.
    is_binding: bool,
}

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

/// One of the files under a folder.
pub struct ListedFile {
    /// Its path from there.
    pub name: String,
    pub size: u64,
    pub stamp: Stamp,
}

/// One of the files under a folder, with what no tool can set.
pub struct DatedFile {
    /// Its path from there.
    pub name: String,
    pub size: u64,
    /// Whether it is neither a link nor anything else but a file.
    pub is_plain: bool,
    /// When it was last written, moved, linked or given other rights.
    pub touched: Moment,
    /// It changes at any of those.
    pub status: Stamp,
}

impl DatedFile {
    pub fn on_disk(name: String, file: &fs::Metadata) -> DatedFile {
        let touched = moment(file.ctime(), file.ctime_nsec());
        let status = Stamp::of(&(file.ino(), file.len(), moment(file.mtime(), file.mtime_nsec()), touched));
        DatedFile { name, size: file.len(), is_plain: file.is_file(), touched, status }
    }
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
        match self {
            Place::Path(path) => {
                let blob = Directory::new(path.parent().unwrap_or(path)).open(&self.file_name())?;
                Ok(blob.map(|blob| Object::local(self.clone(), blob)))
            }
            Place::Url(url) => Remote::to_read(url)
                .and_then(|remote| Object::remote(self.clone(), remote))
                .map_err(|why| self.unreadable(why)),
        }
    }

    /// [Opens](Place::open) a file that is only looked for.
    pub fn open_sidecar(&self) -> Result<Option<Object>, InputError> {
        match self {
            Place::Path(_) => self.open(),
            Place::Url(url) => self.look_for(url, |remote| Object::remote(self.clone(), remote)),
        }
    }

    /// The [text](Place::text) of a file that is only looked for.
    pub fn sidecar_text(&self) -> Result<Option<Text>, InputError> {
        match self {
            Place::Path(_) => self.text(),
            Place::Url(url) => {
                let found = self.look_for(url, |remote| remote.get(self.room_for_text()))?;
                found.transpose()?.map(|(bytes, _, reservation)| self.make_text(bytes, reservation)).transpose()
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

    /// The names of the folders in this one. A web server does not tell.
    pub fn folders(&self) -> io::Result<Vec<String>> {
        match self {
            Place::Path(path) => {
                let mut folders = Vec::new();
                for entry in fs::read_dir(access::to_read(path)?)? {
                    let entry = entry?;
                    if is_folder(&entry.path())? {
                        folders.extend(entry.file_name().into_string().ok());
                    }
                }
                Ok(folders)
            }
            Place::Url(url) => Remote::to_read(url)?.folders(),
        }
    }

    /// The names of all that is in this folder. There are none if it is no folder.
    pub fn entries(&self) -> io::Result<Vec<String>> {
        match self {
            Place::Path(path) if !is_folder(&access::to_read(path)?)? => Ok(Vec::new()),
            Place::Path(path) => {
                let names =
                    fs::read_dir(access::to_read(path)?)?.map(|entry| Ok(entry?.file_name().into_string().ok()));
                names.filter_map(Result::transpose).collect()
            }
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

    /// All the files under this folder. Where it cannot be listed, those of the `possible` names that it has.
    pub fn inventory(&self, possible: &mut dyn Iterator<Item = String>) -> io::Result<Vec<ListedFile>> {
        /// Links are followed, and one may lead in a circle.
        const DEPTH_MAX: usize = 16;
        fn walk(folder: &Path, prefix: &str, visits: &mut Visits, found: &mut Vec<ListedFile>) -> io::Result<()> {
            visits.count(folder)?;
            for entry in fs::read_dir(access::to_read(folder)?)? {
                let entry = entry?;
                let name = format!("{prefix}{}", entry.file_name().to_string_lossy());
                let file = match entry.path().metadata() {
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    file => file?,
                };
                if !file.is_dir() {
                    let stamp = Stamp::of_listed_file(file.len(), moment(file.mtime(), file.mtime_nsec()));
                    found.push(ListedFile { name, size: file.len(), stamp });
                } else if name.matches('/').count() < DEPTH_MAX {
                    walk(&entry.path(), &format!("{name}/"), visits, found)?;
                } else {
                    return Err(io::Error::other("its folders lie too deep in each other"));
                }
            }
            Ok(())
        }
        match self {
            Place::Path(path) => {
                let mut found = Vec::new();
                walk(path, "", &mut Visits::default(), &mut found).map(|()| found)
            }
            Place::Url(url) => Remote::to_read(url)?.inventory(possible),
        }
    }

    /// The files under this folder, if there is one, in the order of their names. On a disk no link is followed, and a
    /// folder that lies deeper than a Zarr's arrays is given in place of its files.
    pub fn dated_files(&self) -> io::Result<Vec<DatedFile>> {
        fn walk(folder: &Path, prefix: &str, found: &mut Vec<DatedFile>) -> io::Result<()> {
            let entries = match access::to_read(folder).and_then(fs::read_dir) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                entries => entries?,
            };
            for entry in entries {
                seamline_io::pulse::beat();
                let entry = entry?;
                let name = format!("{prefix}{}", entry.file_name().to_string_lossy());
                match access::unless_absent(entry.metadata())? {
                    Some(file) if file.is_dir() && prefix.is_empty() => walk(&entry.path(), &(name + "/"), found)?,
                    Some(file) => found.push(DatedFile::on_disk(name, &file)),
                    None => {}
                }
            }
            Ok(())
        }
        let mut found = Vec::new();
        match self {
            Place::Path(path) => walk(path, "", &mut found)?,
            Place::Url(url) => found = Remote::to_read(url)?.dated_files()?,
        }
        found.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(found)
    }

    /// The last bytes of each of some [files](Place::dated_files) under this folder. A file that is too short gives none.
    pub fn tails(&self, files: &[DatedFile], length: u64) -> io::Result<Vec<Bytes>> {
        if let Place::Url(url) = self {
            return Remote::to_read(url)?.tails(files, length);
        }
        let tail = |file: &DatedFile| match self.join(&file.name).open()? {
            Some(file) if file.size() >= length => file.read(file.size() - length..file.size()),
            _ => Ok(Bytes::new()),
        };
        files.iter().map(|file| tail(file).map_err(io::Error::other)).collect()
    }

    /// Makes or replaces the file, whole and durably, with what `content` holds.
    pub fn put(&self, content: &mut dyn io::Read) -> io::Result<()> {
        match self {
            Place::Path(path) => {
                let file = seamline_io::Staged::create_unordered(path, 0).map_err(io::Error::other)?;
                let written = file.write(|mut file: &File| io::copy(content, &mut file));
                written.and_then(|_| file.finish()?.publish()).map_err(io::Error::other)
            }
            Place::Url(url) => Remote::to_write(url)?.put(content),
        }
    }

    /// Writes a small file that is never written again.
    pub fn put_once(&self, content: &[u8]) -> io::Result<()> {
        match self {
            Place::Path(_) => self.put(&mut &*content),
            Place::Url(url) => Remote::to_write(url)?.put_once(Bytes::copy_from_slice(content)),
        }
    }

    /// When an object was written. It must exist.
    pub fn written(&self) -> io::Result<Option<Moment>> {
        if let Place::Url(url) = self { Remote::to_read(url)?.written().map(Some) } else { Ok(None) }
    }

    /// Gives a file on a disk another name, in one step that fails if the file is gone.
    pub fn move_to(&self, target: &Place) -> io::Result<()> {
        match (self, target) {
            (Place::Path(source), Place::Path(target)) => seamline_io::leftovers::replace_file(source, target),
            _ => Err(ErrorKind::Unsupported.into()),
        }
    }

    /// The same onto an output.
    pub fn move_over(&self, target: &Place, replaced: &Replaced) -> io::Result<()> {
        match (self, target, replaced.seen) {
            (Place::Path(source), Place::Path(target), Some(seen)) => seen.replace(source, target),
            _ => self.move_to(target),
        }
    }

    /// What is here now. If that `is_binding`, nothing that comes later is replaced, as far as the storage can see to it.
    pub fn to_replace(&self, is_binding: bool) -> io::Result<Replaced> {
        let seen = match self {
            Place::Path(path) if is_binding => Some(Seen::at(path)?),
            _ => None,
        };
        let generation = match self {
            Place::Url(url) if is_binding => Remote::to_read(url)?.generation()?,
            _ => None,
        };
        Ok(Replaced { version: self.version()?, generation, seen, is_binding })
    }

    /// The ETag of an object that exists, and that we may see.
    pub fn version(&self) -> io::Result<Option<String>> {
        if let Place::Url(url) = self { Remote::to_read(url)?.version() } else { Ok(None) }
    }

    /// Removes an object. S3 keeps it if it has another [version](Place::version) by now.
    pub fn remove_version(&self, version: String) -> io::Result<()> {
        self.parent().remove_unless_changed(vec![Listed { name: self.file_name(), version: Some(version) }])
    }

    /// Does all of a [put](Place::put) but its last step, which it gives. On a disk the content waits at `staged`. In a
    /// store that has the id of an upload, by which any process can [abort](Place::abort_upload) it.
    pub fn stage_at(&self, staged: Place, content: &mut dyn io::Read) -> io::Result<LastStep> {
        if let Place::Url(url) = self {
            let upload = Remote::to_write(url)?.upload(content, |id| staged.put(&mut id.as_bytes()))?;
            return Ok(Box::new(move |replaced| upload.complete(Some(replaced))));
        }
        staged.put(content)?;
        let target = self.clone();
        Ok(Box::new(move |replaced| staged.move_over(&target, &replaced)))
    }

    /// Whether only a [copy](Place::copy_over) can name what it is to replace here, and no upload.
    pub fn is_in_googles_store(&self) -> bool {
        matches!(self, Place::Url(url) if url.starts_with("gs:"))
    }

    /// Has Google's store copy this object onto an output.
    pub fn copy_over(&self, target: &Place, replaced: &Replaced) -> io::Result<()> {
        Remote::to_write(&self.to_string())?.copy_over(Remote::to_write(&target.to_string())?, replaced.generation)
    }

    /// Aborts the upload to this object that was [staged](Place::stage_at) there, if one was.
    pub fn abort_upload(&self, staged: &Place) -> io::Result<()> {
        let Some(id) = staged.text().map_err(io::Error::other)? else { return Ok(()) };
        Remote::to_write(&self.to_string())?.abort(id.as_str().into_owned())
    }

    /// Makes the folders that this file needs. A store has none.
    pub fn make_folders(&self) -> io::Result<()> {
        if let Place::Path(path) = self { seamline_io::leftovers::make_folders_for(path) } else { Ok(()) }
    }

    /// Removes the file, if there is one.
    pub fn remove(&self) -> io::Result<()> {
        match self {
            Place::Path(path) => absent_is_fine(access::to_write(path).and_then(|path| fs::remove_file(&*path))),
            Place::Url(url) => absent_is_fine(Remote::to_write(url)?.remove()),
        }
    }

    /// Removes the folder, if there is one, with all that is in it.
    pub fn remove_all(&self) -> io::Result<()> {
        match self {
            Place::Path(path) => absent_is_fine(access::to_write(path).and_then(|path| fs::remove_dir_all(&*path))),
            Place::Url(_) => self.remove_files(self.files()?.into_iter().map(|file| file.name)),
        }
    }

    /// All objects under a folder of a store.
    pub fn files(&self) -> io::Result<Vec<Listed>> {
        Remote::to_read(&self.to_string())?.files()
    }

    /// Removes objects under a folder of a store, by their relative paths, in few requests.
    pub fn remove_files(&self, names: impl Iterator<Item = String>) -> io::Result<()> {
        Remote::to_write(&self.to_string())?.remove_files(names)
    }

    /// Removes some of a folder's [files](Place::files). S3 keeps those that have changed since they were listed.
    pub fn remove_unless_changed(&self, files: Vec<Listed>) -> io::Result<()> {
        Remote::to_write(&self.to_string())?.remove_unless_changed(files)
    }

    /// Whether the store heeds the versions in [`Place::copy_files`]. To find out, this object is copied to `probe`.
    pub fn heeds_conditions_of_copies(&self, probe: &Place) -> io::Result<bool> {
        Remote::to_write(&self.to_string())?.heeds_conditions_of_copies(Remote::to_write(&probe.to_string())?)
    }

    /// Begins an upload for each of some files under this folder, and gives their ids.
    pub fn begin_uploads<'a>(&self, names: impl Iterator<Item = &'a str>) -> io::Result<Vec<String>> {
        Remote::to_write(&self.to_string())?.begin_uploads(names)
    }

    /// Aborts them. Each is given by its file's relative path and its id.
    pub fn abort_uploads(&self, uploads: Vec<(String, String)>) -> io::Result<()> {
        Remote::to_write(&self.to_string())?.abort_uploads(uploads)
    }

    /// Like [`Place::copy_files`], but this process reads each file, and completes one of those uploads with it.
    pub fn relay_files(&self, target: &Place, files: &[[String; 2]], ids: &[String]) -> io::Result<()> {
        Remote::to_write(&self.to_string())?.relay_files(Remote::to_write(&target.to_string())?, files, ids)
    }

    /// Has a store copy files from this folder to another. Each is given by its old and its new relative path, and
    /// replaces only the version that is named, or else nothing.
    pub fn copy_files(&self, target: &Place, files: &[[String; 2]], versions: &Versions) -> io::Result<()> {
        Remote::to_write(&self.to_string())?.copy_files(Remote::to_write(&target.to_string())?, files, versions)
    }
}

impl Text {
    /// What cannot be decoded is replaced.
    pub fn as_str(&self) -> Cow<'_, str> {
        seamline_io::text::decode_lossy(&self.bytes)
    }
}

fn absent_is_fine(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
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
