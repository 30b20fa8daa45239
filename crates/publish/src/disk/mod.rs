//! An output on a disk or a network file system.

mod install;
mod permissions;
mod zarr;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use seamline_io::access::{self, Pinned};
use seamline_io::{Staged, TEMPORARY_PREFIX, names, pulse};
use seamline_store::{Place, Tagged};

use crate::files::{self, AUXILIARY, Files, Metadata, SIDECARS};
use crate::layout::{Layout, SHARED, suffixed};
use crate::nonce;
use crate::state::{Area, DraftId, Stamps, Version};
use crate::storage::{Detail, Installed, IsPending, Obstacle, Plan, Staging, Storage, each, unless_absent};
use permissions::Permissions;

/// Files are hashed in segments of this size, on so many threads, each of which reads so much at a time.
const SEGMENT_BYTES: u64 = 16 << 20;
const HASHERS: usize = 8;
const READ_BYTES: u64 = 256 << 10;

/// No map has folders so deep in each other.
const DEPTH_MAX: usize = 32;

/// No record and no index is larger.
const TEXT_BYTES_MAX: u64 = 1 << 30;

/// The file in a record that is a folder.
const RECORD: &str = "record.json";

/// The calls in which file systems differ. Tests also stop a writer here, before each of its steps.
pub(crate) trait FileSystem: Send + Sync {
    fn before_call(&self) -> io::Result<()> {
        pulse::beat();
        Ok(())
    }

    fn rename_new(&self, file: &Path, name: &Path) -> io::Result<()> {
        names::rename_new(file, name)
    }

    fn exchange(&self, one: &Path, other: &Path) -> io::Result<()> {
        names::exchange(one, other)
    }
}

pub(crate) struct System;

impl FileSystem for System {}

pub(crate) struct Disk {
    layout: Layout,
    system: Arc<dyn FileSystem>,
}

fn path_of(place: &Place) -> &Path {
    let Place::Path(path) = place else { unreachable!("all that belongs to a path is at one") };
    path
}

impl Disk {
    pub fn new(layout: Layout, system: Arc<dyn FileSystem>) -> Disk {
        Disk { layout, system }
    }

    /// The path by which to change something.
    fn pin(&self, place: &Place) -> io::Result<Pinned> {
        self.system.before_call()?;
        access::to_write(path_of(place))
    }

    /// What has this name. A link is not followed.
    fn look(&self, place: &Place) -> io::Result<Option<fs::Metadata>> {
        self.system.before_call()?;
        unless_absent(access::to_read(path_of(place)).and_then(|_| path_of(place).symlink_metadata()))
    }

    fn open_file(&self, file: &Place) -> io::Result<File> {
        self.system.before_call()?;
        access::inspect_output(|| access::open(path_of(file)))
    }

    fn rename(&self, from: &Place, to: &Place) -> io::Result<()> {
        fs::rename(&*access::to_write(path_of(from))?, &*self.pin(to)?)
    }

    fn sync_name(&self, place: &Place) -> io::Result<()> {
        names::sync_folder_of(&access::to_write(path_of(place))?)
    }

    /// Makes a folder of ours, and those above it. Whoever may write beside OUT may write there, whatever our umask.
    fn make_shared(&self, folder: &Place) -> io::Result<()> {
        let top = self.layout.out.parent();
        if *folder == top || self.look(folder)?.is_some() {
            return Ok(());
        }
        self.make_shared(&folder.parent())?;
        if self.make_plain(folder)? {
            let mut permissions = Permissions::of_folder(path_of(&top))?;
            // Pieces go wherever their index goes, and that may be out of a private folder.
            if !self.is_hidden(folder) {
                permissions.add_readers_of(path_of(folder))?;
            }
            permissions.give_to(&self.pin(folder)?)?;
        }
        Ok(())
    }

    fn is_hidden(&self, folder: &Place) -> bool {
        path_of(folder).starts_with(path_of(&self.layout.hidden()))
    }

    /// Makes one folder durably, and says whether it is new.
    fn make_plain(&self, folder: &Place) -> io::Result<bool> {
        match fs::create_dir(&*self.pin(folder)?) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            made => made.and_then(|()| self.sync_name(folder)).map(|()| true),
        }
    }

    /// Makes the folders within a map that some of its files need.
    fn make_folders<'a>(&self, map: &Place, suffixes: impl IntoIterator<Item = &'a String>) -> io::Result<()> {
        let folders = suffixes.into_iter().flat_map(|it| it.match_indices('/').skip(1).map(|(end, _)| &it[..end]));
        BTreeSet::from_iter(folders).into_iter().try_for_each(|it| self.make_plain(&suffixed(map, it)).map(drop))
    }

    /// Shows `visit` a file, or a folder after all that is in it, each with its path from the top.
    fn walk(&self, top: &Place, visit: &mut dyn FnMut(&str, &fs::Metadata) -> io::Result<()>) -> io::Result<()> {
        let mut found = Vec::from_iter(self.look(top)?.map(|it| (String::new(), it)));
        let mut next = 0;
        while let Some((path, entry)) = found.get(next) {
            next += 1;
            if !entry.is_dir() || path.matches('/').count() > DEPTH_MAX {
                continue;
            }
            let path = path.clone();
            for entry in self.read_folder(&suffixed(top, &path))? {
                pulse::beat();
                let path = format!("{path}/{}", entry.file_name().to_string_lossy());
                found.extend(unless_absent(entry.metadata())?.map(|it| (path, it)));
            }
        }
        found.iter().rev().try_for_each(|(path, entry)| visit(path, entry))
    }

    fn read_folder(&self, folder: &Place) -> io::Result<Vec<fs::DirEntry>> {
        self.system.before_call()?;
        let entries = access::to_read(path_of(folder)).and_then(fs::read_dir).and_then(Iterator::collect);
        Ok(unless_absent(entries)?.unwrap_or_default())
    }

    /// Gives each file that has no tag yet the hash of its content.
    fn hash(&self, top: &Place, found: &mut Files) -> io::Result<()> {
        let mut segments = Vec::new();
        for (path, file) in found.iter().filter(|(_, file)| file.tag.is_empty()) {
            let starts = (0..file.size).step_by(SEGMENT_BYTES as usize);
            segments.extend(starts.map(|start| (path.clone(), start..file.size.min(start + SEGMENT_BYTES))));
        }
        let threads = HASHERS.min(files::bytes(found).div_ceil(SEGMENT_BYTES) as usize);
        let hashes = each(threads, &segments, |(path, segment)| {
            let (file, mut hasher) = (self.open_file(&suffixed(top, path))?, blake3::Hasher::new());
            let mut buffer = vec![0; READ_BYTES.min(segment.end - segment.start) as usize];
            for start in segment.clone().step_by(READ_BYTES as usize) {
                let part = &mut buffer[..READ_BYTES.min(segment.end - start) as usize];
                pulse::beat();
                file.read_exact_at(part, start)?;
                hasher.update(part);
            }
            Ok(hasher.finalize())
        })?;
        for ((path, _), hash) in segments.iter().zip(hashes) {
            let tag = &mut found.get_mut(path).expect("it was found").tag;
            *tag = files::short(blake3::keyed_hash(hash.as_bytes(), tag.as_bytes()));
        }
        Ok(())
    }

    /// Gives a staged map and its pieces the permissions of the one at OUT, and closes the older ones to all who may not read
    /// that. A copy stays closed to whomever its original is.
    fn carry_permissions(&self, draft: DraftId, original: Option<&Place>) -> io::Result<()> {
        let out = &self.layout.out;
        let like = if self.look(out)?.is_some() { out } else { original.unwrap_or(out) };
        let Some(old) = Permissions::of(path_of(like))? else { return Ok(()) };
        let inner = Permissions::of(path_of(&like.join(".zattrs")))?;
        let staged = self.layout.staged(draft, SHARED);
        let with_original = |suffix| (suffixed(&staged, suffix), original.map(|map| suffixed(map, suffix)));
        let pieces = (self.layout.folder(Area::Pieces, draft), None);
        for (top, original) in SIDECARS.into_iter().chain([""]).map(with_original).chain([pieces]) {
            self.walk(&top, &mut |path, entry| {
                let file = self.pin(&suffixed(&top, path))?;
                let wanted = if old.is_folder == entry.is_dir() { Some(&old) } else { inner.as_ref() };
                wanted.map_or(Ok(()), |wanted| wanted.give_to(&file))?;
                original.iter().try_for_each(|original| permissions::narrow(&file, path_of(&suffixed(original, path))))
            })?;
        }
        let areas = self.layout.areas().iter().map(|&area| self.layout.area(area));
        for top in areas.chain([self.layout.all_kept()]) {
            for name in self.entries(&top)? {
                // One that has just gone, or is another user's, is not ours to close.
                let _ = old.restrict(&self.pin(&top.join(&name))?, self.is_hidden(&top));
            }
        }
        Ok(())
    }
}

impl Storage for Disk {
    fn width(&self) -> usize {
        1
    }

    fn read(&self, file: &Place) -> io::Result<Option<Bytes>> {
        // An NFS client remembers that a name was absent, until its folder is opened.
        let _ = access::to_read(path_of(&file.parent())).and_then(fs::read_dir);
        match self.look(file)? {
            Some(found) if found.is_dir() => self.read(&file.join(RECORD)),
            Some(found) if found.len() > TEXT_BYTES_MAX => Err(ErrorKind::FileTooLarge.into()),
            Some(found) if found.is_file() => {
                let mut content = Vec::new();
                let read = self.open_file(file).and_then(|mut file| file.read_to_end(&mut content));
                Ok(unless_absent(read)?.map(|_| content.into()))
            }
            _ => Ok(None),
        }
    }

    fn open<'a>(&'a self, file: &Place, _: u64) -> io::Result<Box<dyn Read + 'a>> {
        self.look(file)?.filter(fs::Metadata::is_file).ok_or(ErrorKind::NotFound)?;
        Ok(Box::new(self.open_file(file)?))
    }

    fn create(&self, record: &Place, content: Bytes) -> io::Result<bool> {
        let folder = record.parent();
        self.make_shared(&folder)?;
        let prefix = format!("{TEMPORARY_PREFIX}{}", record.file_name());
        let [file, wrapper] = [(); 2].map(|()| folder.join(&format!("{prefix}-{}", nonce())));
        // These were on their way to earlier numbers, which are taken. One that stays costs only room.
        for name in self.entries(&folder)?.iter().filter(|name| name.starts_with(TEMPORARY_PREFIX) && **name < prefix) {
            let left = folder.join(name);
            let _ = fs::remove_file(&*self.pin(&left)?).or_else(|_| self.discard(&left));
        }
        let create = || {
            let path = self.pin(&file)?;
            let mut written = File::create_new(&*path)?;
            written.write_all(&content)?;
            Permissions::of_folder(path_of(&folder))?.for_record().give_to(&path)?;
            written.sync_all()?;
            match self.system.rename_new(&path, &self.pin(record)?) {
                // Every file system refuses to rename a folder onto one that has something in it.
                Err(error) if error.kind() == ErrorKind::Unsupported => {
                    self.make_shared(&wrapper)?;
                    self.rename(&file, &wrapper.join(RECORD))?;
                    self.sync_name(&wrapper.join(RECORD))?;
                    self.rename(&wrapper, record).inspect_err(|_| drop(self.discard(&wrapper)))
                }
                renamed => renamed,
            }
        };
        let created = create();
        let _ = fs::remove_file(&*self.pin(&file)?);
        match created {
            Err(_) if self.look(record)?.is_some() => Ok(false),
            created => created.and_then(|()| self.sync_name(record)).map(|()| true),
        }
    }

    fn entries(&self, folder: &Place) -> io::Result<Vec<String>> {
        Ok(self.read_folder(folder)?.iter().filter_map(|entry| entry.file_name().into_string().ok()).collect())
    }

    fn files(&self, folder: &Place, detail: Detail) -> io::Result<Files> {
        let mut found = Files::new();
        self.walk(folder, &mut |path, entry| {
            // We write no links, and no names that are not text. Such a file is never opened, and is never taken for ours.
            let is_plain = entry.is_file() && !path.contains(char::REPLACEMENT_CHARACTER);
            if is_plain {
                // A tombstone holds nothing to lose.
                let size = if self.is_tombstone(&suffixed(folder, path), entry.len())? { 0 } else { entry.len() };
                found.insert(path.into(), Tagged { size, tag: String::new() });
            } else if !entry.is_dir()
                || path.contains(char::REPLACEMENT_CHARACTER)
                || path.matches('/').count() > DEPTH_MAX
            {
                found.insert(path.into(), Tagged { size: 1, tag: nonce() });
            }
            Ok(())
        })?;
        if detail == Detail::Tags {
            match self.hash(folder, &mut found) {
                // Nor is one that may not be read, or that somebody is writing.
                Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::UnexpectedEof) => {
                    found.values_mut().for_each(|file| file.tag = nonce());
                }
                hashed => hashed?,
            }
        }
        Ok(found)
    }

    fn map(&self, map: &Place, detail: Detail) -> io::Result<Files> {
        let mut found = self.files(map, detail)?;
        for suffix in SIDECARS {
            found.extend(
                self.files(&suffixed(map, suffix), if suffix == AUXILIARY { Detail::Tags } else { detail })?
                    .remove("")
                    .map(|file| (suffix.into(), file)),
            );
        }
        Ok(found)
    }

    fn make_folder(&self, folder: &Place, within: &str) -> io::Result<()> {
        if self.look(&suffixed(folder, within))?.is_some() {
            return Ok(());
        }
        self.make_shared(folder)?;
        match Permissions::of(path_of(&self.layout.out))? {
            Some(old) => old.restrict(&self.pin(folder)?, self.is_hidden(folder))?,
            None if self.is_hidden(folder) => {
                Permissions::of_folder(path_of(folder))?.restrict(&self.pin(folder)?, true)?
            }
            None => {}
        }
        let mut inner = folder.clone();
        for (depth, name) in within.split('/').skip(1).enumerate() {
            inner = inner.join(name);
            // All but the first become folders of OUT.
            if depth == 0 { self.make_shared(&inner)? } else { self.make_plain(&inner).map(drop)? }
        }
        Ok(())
    }

    fn put(&self, _: DraftId, part: &Place, content: &mut dyn Read, _: u64) -> io::Result<bool> {
        self.system.before_call()?;
        match Staged::write_new(path_of(part), content) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            written => written.map(|()| true),
        }
    }

    fn link(&self, file: &Place, part: &Place) -> bool {
        let link = || fs::hard_link(&*self.pin(file)?, &*self.pin(part)?);
        link().err().is_none_or(|error| error.kind() == ErrorKind::AlreadyExists)
    }

    fn sync_links(&self, part: &Place) -> io::Result<()> {
        self.sync_name(part)
    }

    fn sign(&self, _: DraftId, content: Bytes) -> Bytes {
        content
    }

    fn discard(&self, folder: &Place) -> io::Result<()> {
        // A machine that was writing when the draft ended may add one more file.
        for _ in 0..3 {
            if !self.look(folder)?.is_some_and(|found| found.is_dir()) {
                break;
            }
            match unless_absent(self.pin(folder).and_then(|folder| fs::remove_dir_all(&*folder))) {
                Err(error) if matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::ResourceBusy) => {}
                removed => return removed.map(drop),
            }
        }
        Ok(())
    }

    fn remove(&self, map: &Place, suffixes: &[String], folder: &Place) -> io::Result<()> {
        for suffix in suffixes {
            let file = suffixed(map, suffix);
            if self.look(&file)?.is_some_and(|found| found.is_file()) {
                unless_absent(self.pin(&file).and_then(|file| fs::remove_file(&*file)))?;
            }
        }
        self.walk(folder, &mut |path, entry| {
            if entry.is_dir() {
                // It goes only if it is empty.
                let _ = fs::remove_dir(&*self.pin(&suffixed(folder, path))?);
            }
            Ok(())
        })
    }

    fn obstacles(&self, _: &Files, metadata: &Metadata) -> io::Result<Vec<Obstacle>> {
        let Layout { out, link } = &self.layout;
        let mut found = Vec::from_iter(permissions::is_protected(path_of(out))?.then_some(Obstacle::Protected));
        if out.file_name().to_ascii_lowercase().ends_with(".gpkg") {
            for journal in ["-wal", "-journal"].map(|suffix| suffixed(out, suffix)) {
                found.extend(self.look(&journal)?.map(|_| Obstacle::Journal(journal)));
            }
        }
        for (map, suffix) in link.iter().chain([out]).flat_map(|map| SIDECARS.map(|suffix| (map, suffix))) {
            let sidecar = suffixed(map, suffix);
            match path_of(&sidecar).symlink_metadata() {
                Ok(file) if !file.is_dir() && !permissions::may_move(path_of(&sidecar), &file)? => {
                    found.push(Obstacle::Immovable(sidecar))
                }
                Err(error) if error.kind() == ErrorKind::InvalidFilename && metadata.contains_key(suffix) => {
                    found.push(Obstacle::NameTooLong)
                }
                _ => {}
            }
        }
        Ok(found)
    }

    fn plan(
        &self,
        Staging { draft, mut parts, metadata, found, original, .. }: Staging,
    ) -> io::Result<(Plan, Option<Stamps>)> {
        let staged = self.layout.staged(draft, SHARED);
        let metadata = self.name_chunks(draft, &mut parts, metadata, found)?;
        self.make_folders(&staged, metadata.keys())?;
        for (suffix, content) in &metadata {
            self.put(draft, &suffixed(&staged, suffix), &mut &**content, 0)?;
            parts.parts.insert(suffix.clone(), content.len() as u64);
        }
        // A machine that was killed may have left a part on its way to its name.
        for top in [&staged, &self.layout.folder(Area::Pieces, draft)] {
            for path in self.files(top, Detail::Sizes)?.keys().filter(|path| path.contains(TEMPORARY_PREFIX)) {
                unless_absent(fs::remove_file(&*self.pin(&suffixed(top, path))?))?;
            }
        }
        self.carry_permissions(draft, original)?;
        let stamps = files::stamps(&self.map(&staged, Detail::Tags)?);
        // A rename takes whatever is there, so it matters only whether anything was.
        let replaced = files::essential(found).take(1).map(|(suffix, file)| (suffix.clone(), file.clone())).collect();
        Ok((Plan { replaced, steps: vec![parts], ..Plan::default() }, Some(stamps)))
    }

    /// They may be anywhere on their way, which only an installer can find out.
    fn has_parts(&self, _: &Version, _: &Plan) -> io::Result<bool> {
        Ok(true)
    }

    fn install(&self, version: &Version, plan: &Plan, is_pending: IsPending) -> io::Result<Option<Installed>> {
        install::install(self, version, plan, is_pending)
    }
}
