//! An output in an object store.

mod install;
mod placing;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::{Buf, Bytes};
use seamline_store::{Bucket, Place, Tagged, Upload};

use crate::files::{self, AUXILIARY, Files, Metadata, SIDECARS};
use crate::layout::{Layout, STAGED, suffixed};
use crate::nonce;
use crate::state::{DraftId, Position, Stamps, Version};
use crate::storage::{
    Detail, Installed, IsPending, Leftover, Obstacle, Placing, Plan, Staging, Storage, both, each, unless_absent,
};
use crate::zarr::{self, GZIP, REPLACED, TIME};

/// A larger object is sent and read in parts.
const WHOLE_BYTES_MAX: u64 = 8 << 20;

/// The parts of an upload take room until it is aborted, and no listing shows them. So the id of a larger one is noted.
const UNNOTED_BYTES_MAX: u64 = 1 << 20;

/// The folder of those notes in a draft.
const UPLOADS: &str = "uploads/";

/// A sidecar that says nothing.
const BLANK: &str = "<PAMDataset/>\n";

/// A tag that no store has given out.
const NO_TAG: &str = "00000000000000000000000000000000";

/// Which kinds of request a store refuses if their condition does not hold. Many servers that speak S3 ignore some.
#[derive(Clone, Copy, PartialEq)]
struct Conditions {
    on_puts: bool,
    on_copies: bool,
    on_deletions: bool,
    /// It is tried only where uploads must take the place of copies.
    on_uploads: bool,
}

impl Conditions {
    /// Where only a put can be refused, it is better that one comes late to a free name than that a file is lost.
    fn need_puts(self) -> bool {
        self.on_puts && !self.on_uploads
    }
}

pub(crate) struct Objects {
    layout: Layout,
    bucket: Arc<dyn Bucket>,
    conditions: OnceLock<Conditions>,
    /// Held while those are being tried.
    probing: Mutex<()>,
    copies_by_uploads: OnceLock<bool>,
    /// The tags of the objects that have turned out to be tombstones.
    tombstones: Mutex<BTreeSet<String>>,
    /// The kept objects that this process has made, by their URLs.
    copied: Mutex<Files>,
}

/// Reads an object from its start to its end.
struct Download<'a> {
    bucket: &'a dyn Bucket,
    object: Place,
    unread: std::ops::Range<u64>,
    part: Bytes,
}

impl Read for Download<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.part.is_empty() && !self.unread.is_empty() {
            let end = self.unread.end.min(self.unread.start + WHOLE_BYTES_MAX);
            self.part = self.bucket.get(&self.object, Some(self.unread.start..end))?;
            self.unread.start = end;
        }
        (&mut self.part).reader().read(into)
    }
}

impl Objects {
    pub fn new(layout: Layout, bucket: Arc<dyn Bucket>) -> Objects {
        Objects {
            layout,
            bucket,
            conditions: OnceLock::new(),
            probing: Mutex::default(),
            copies_by_uploads: OnceLock::new(),
            tombstones: Mutex::default(),
            copied: Mutex::default(),
        }
    }

    /// Tries each kind of request with a condition that does not hold. The objects for that stay, so that it takes
    /// the time of one request from then on.
    fn conditions(&self) -> io::Result<Conditions> {
        let _turn = self.conditions.get().is_none().then(|| self.probing.lock());
        if let Some(&known) = self.conditions.get() {
            return Ok(known);
        }
        let try_all = || each(self.width(), 0..4, |&kind| self.refuses(kind));
        let try_again = || {
            let create = |name: &&str| self.bucket.put(&self.probe(name), "probe".into(), None);
            each(self.width(), ["put", "copy", "delete"], create).and_then(|_| try_all())
        };
        let upload = |expected: &Option<&str>| {
            self.bucket.upload(&self.probe("put"), (&mut &b"probe"[..], 5), *expected, &|_| Ok(()))
        };
        let try_uploads = || Ok(each(self.width(), [None, Some(NO_TAG)], upload)? == [None, None]);
        let first = try_all()?;
        let (refused, refuses_uploads) = match first[..] {
            [true, true, true, true] => (first, None),
            [true, true, false, _] => both(self.width(), try_again, || try_uploads().map(Some))?,
            _ => (try_again()?, None),
        };
        let on_puts = refused[0] && refused[1];
        let on_copies = on_puts && refused[2];
        let on_uploads = on_copies || (on_puts && refuses_uploads.map_or_else(try_uploads, Ok)?);
        Ok(*self.conditions.get_or_init(|| Conditions { on_puts, on_copies, on_deletions: refused[3], on_uploads }))
    }

    /// One of those tries: a put to a free name, a put in the place of an object, a copy, or a deletion.
    fn refuses(&self, kind: usize) -> io::Result<bool> {
        let (bucket, put) = (&self.bucket, &self.probe("put"));
        let refusal = match kind {
            0 => bucket.put(put, "probe".into(), None).map(|tag| tag.is_none()),
            1 => bucket.put(put, "probe".into(), Some(NO_TAG)).map(|tag| tag.is_none()),
            2 => Ok(bucket.can_copy(put, 0) && matches!(bucket.copy(put, &self.probe("copy"), Some(NO_TAG)), Ok(None))),
            _ => Ok(matches!(bucket.delete(&self.probe("delete"), NO_TAG), Ok(false))),
        };
        Ok(unless_absent(refusal)? == Some(true))
    }

    /// The first of the [conditions](Objects::conditions), which need not wait for the others.
    fn heeds_puts(&self) -> io::Result<bool> {
        let are_refused = || each(self.width(), 0..2, |&kind| self.refuses(kind)).map(|it| it == [true, true]);
        Ok((self.conditions.get().is_none() && are_refused()?) || self.conditions()?.on_puts)
    }

    /// One of the objects at OUT.
    fn look_at(&self, suffix: &str) -> io::Result<Option<Tagged>> {
        Ok(self.look_at_each([suffix])?.remove(suffix))
    }

    fn look_at_each<'a>(&self, suffixes: impl IntoIterator<Item = &'a str> + Clone) -> io::Result<Files> {
        let head =
            |&it: &&str| Ok(self.bucket.head(&suffixed(&self.layout.out, it))?.map(|file| (it.to_owned(), file)));
        self.with_empty_tombstones(|| {
            with_tags(each(self.width(), suffixes.clone(), head)?.into_iter().flatten().collect())
        })
    }

    /// Looks at some objects at OUT, and gives the tombstones among them a size of 0, since they hold nothing to lose.
    fn with_empty_tombstones(&self, look: impl Fn() -> io::Result<Files>) -> io::Result<Files> {
        let has_the_size = |file: &Tagged| file.size == REPLACED.len() as u64 && self.layout.is_zarr();
        // The content is that of the tag only if the object still has that afterwards.
        let learn = |&(tag, suffix): &(&String, &String)| {
            let object = suffixed(&self.layout.out, suffix);
            let is_one = self.read(&object)?.is_some_and(|content| content == REPLACED);
            let is_unchanged = self.bucket.head(&object)?.is_some_and(|it| it.tag == *tag);
            self.tombstones.lock().unwrap().extend((is_one && is_unchanged).then(|| tag.clone()));
            Ok(is_unchanged)
        };
        for _ in 0..install::TRIES {
            let mut found = look()?;
            let mut unknown =
                BTreeMap::from_iter(found.iter().filter(|it| has_the_size(it.1)).map(|it| (&it.1.tag, it.0)));
            unknown.retain(|&tag, _| !self.tombstones.lock().unwrap().contains(tag));
            if !each(self.width(), unknown, learn)?.contains(&false) {
                let known = self.tombstones.lock().unwrap();
                found.values_mut().filter(|it| has_the_size(it) && known.contains(&it.tag)).for_each(|it| it.size = 0);
                return Ok(found);
            }
        }
        Err(io::Error::other("another writer keeps changing it"))
    }

    /// Whether the store can be left to copy an object. Otherwise that passes through this process.
    fn copies(&self, size: u64) -> io::Result<bool> {
        Ok(self.conditions()?.on_copies && self.bucket.can_copy(&self.layout.out, size))
    }

    /// Whether it can otherwise be left to copy one to a free name. That takes three requests to find out.
    fn copies_by_uploads(&self) -> bool {
        let is_refused = || matches!(self.bucket.copy_by_upload(&self.probe("put"), &self.probe("copy")), Ok(None));
        *self.copies_by_uploads.get_or_init(is_refused)
    }

    fn probe(&self, name: &str) -> Place {
        self.layout.hidden().join(".probes").join(name)
    }

    /// Writes a part. It `is_fenced` if its condition at OUT may hold again, so that only the want of its source stops a
    /// late copy. A put that arrived again would bring that back, so such a part is sent as an upload.
    fn stage(
        &self,
        draft: DraftId,
        part: &Place,
        (content, size): (&mut dyn Read, u64),
        is_fenced: bool,
    ) -> io::Result<bool> {
        if size <= WHOLE_BYTES_MAX && !is_fenced {
            let mut whole = vec![0; size as usize];
            content.read_exact(&mut whole)?;
            let is_in_place = !part.to_string().starts_with(&self.layout.drafts().to_string());
            let put = if is_in_place { Bucket::put_to_stay } else { Bucket::put };
            return put(&*self.bucket, part, whole.into(), None).map(|tag| tag.is_some());
        }
        let watch = |upload: Upload| match upload {
            Upload::Begun(id) if size > UNNOTED_BYTES_MAX => self.note(draft, part, id),
            _ => Ok(()),
        };
        match self.bucket.upload(part, (content, size), None, &watch) {
            // A request that was repeated may find that its own first try has completed the upload.
            Err(error) if error.kind() == ErrorKind::NotFound && self.bucket.head(part)?.is_some() => Ok(false),
            uploaded => uploaded.map(|tag| tag.is_some()),
        }
    }

    /// Notes the id of an upload, so that whoever discards the draft aborts it.
    fn note(&self, draft: DraftId, object: &Place, upload: &str) -> io::Result<()> {
        let path = object.to_string().split_off(self.layout.out.parent().to_string().len() + 1);
        let note = self.layout.draft(draft).join(UPLOADS).join(&nonce());
        self.bucket.put(&note, serde_json::to_vec(&(path, upload))?.into(), None).map(drop)
    }

    fn abort_noted(&self, note: &Place) -> io::Result<()> {
        let noted = self.read(note)?.and_then(|note| serde_json::from_slice::<(String, String)>(&note).ok());
        noted.map_or(Ok(()), |(path, upload)| self.bucket.abort(&self.layout.out.parent().join(&path), &upload))
    }

    /// The number of the claim in this log under which a chunk at OUT has been [signed](Storage::sign). For anybody
    /// else's chunk it is any number, or none. For one that has become a tombstone meanwhile it is 0.
    fn signer(&self, log: u32, suffix: &str) -> io::Result<Option<u64>> {
        let head = match self.bucket.get(&suffixed(&self.layout.out, suffix), Some(0..TIME.end as u64)) {
            // A store refuses any range of an object that has been emptied meanwhile.
            Err(error) if error.kind() == ErrorKind::Unsupported => None,
            head => unless_absent(head)?,
        };
        if head.as_deref() == Some(&REPLACED.as_bytes()[..TIME.end]) {
            return Ok(Some(0));
        }
        let signature = head.filter(|it| it.starts_with(&GZIP)).and_then(|it| it.get(TIME)?.try_into().ok());
        Ok(signature.map(|it| u32::from_le_bytes(it).wrapping_sub(log).into()))
    }

    /// Deletes an object at OUT whose tag will not return, or else empties it. Says whether it had that tag.
    fn delete(&self, claim: Position, suffix: &str, tag: &str, leftover: Leftover) -> io::Result<bool> {
        let object = suffixed(&self.layout.out, suffix);
        let must_stay = leftover == Leftover::Tombstone && zarr::array_of(suffix).is_some();
        match tombstone(suffix) {
            Some(blank) if must_stay || !self.conditions()?.on_deletions => {
                let blank = self.sign(DraftId { claim, ..DraftId::default() }, blank);
                Ok(unless_unconfirmed(self.bucket.put(&object, blank, Some(tag)))?.is_some())
            }
            _ => self.bucket.delete(&object, tag),
        }
    }

    /// The files at OUT by which a new version's metadata is compared with the old.
    fn old_metadata(&self, found: &Files, new: &Metadata) -> io::Result<Metadata> {
        let is_telling =
            |suffix: &&String| zarr::is_telling(suffix, new) || (*suffix == AUXILIARY && new.contains_key(*suffix));
        self.read_at_out(found.keys().filter(is_telling))
    }

    fn read_at_out<'a>(&self, suffixes: impl Iterator<Item = &'a String>) -> io::Result<Metadata> {
        let read =
            |&suffix: &&String| Ok(self.read(&suffixed(&self.layout.out, suffix))?.map(|it| (suffix.clone(), it)));
        Ok(each(self.width(), suffixes, read)?.into_iter().flatten().collect())
    }
}

/// A request that has found an object gone, or whose answer says nothing, calls for a look as one that was refused does.
fn unless_unconfirmed<T>(outcome: io::Result<Option<T>>) -> io::Result<Option<T>> {
    use ErrorKind::{Interrupted, NotFound, UnexpectedEof};
    outcome.or_else(
        |error| if matches!(error.kind(), NotFound | Interrupted | UnexpectedEof) { Ok(None) } else { Err(error) },
    )
}

/// Without its tag, an object cannot be told from an edit of the same size.
fn with_tags(found: Files) -> io::Result<Files> {
    if found.values().any(|file| file.size > 0 && file.tag.is_empty()) {
        return Err(io::Error::other("the store gives no ETags"));
    }
    Ok(found)
}

/// What can take the place of a file that cannot be deleted safely, if anything can.
fn tombstone(suffix: &str) -> Option<Bytes> {
    if suffix.ends_with(AUXILIARY) {
        return Some(BLANK.into());
    }
    if zarr::array_of(suffix).is_some() {
        return Some(REPLACED.into());
    }
    (!files::is_json(suffix) && !SIDECARS.contains(&suffix)).then(Bytes::new)
}

impl Storage for Objects {
    fn width(&self) -> usize {
        self.bucket.requests_max()
    }

    fn read(&self, file: &Place) -> io::Result<Option<Bytes>> {
        unless_absent(self.bucket.get(file, None))
    }

    fn open<'a>(&'a self, file: &Place, size: u64) -> io::Result<Box<dyn Read + 'a>> {
        Ok(Box::new(Download { bucket: &*self.bucket, object: file.clone(), unread: 0..size, part: Bytes::new() }))
    }

    fn create(&self, record: &Place, content: Bytes) -> io::Result<bool> {
        Ok(self.bucket.put_to_stay(record, content, None)?.is_some())
    }

    fn entries(&self, folder: &Place) -> io::Result<Vec<String>> {
        self.bucket.entries(folder)
    }

    fn files(&self, folder: &Place, _: Detail) -> io::Result<Files> {
        with_tags(self.bucket.list(folder)?.into_iter().map(|(path, file)| (format!("/{path}"), file)).collect())
    }

    fn map(&self, map: &Place, detail: Detail) -> io::Result<Files> {
        let is_zarr = self.layout.is_zarr();
        // A kept map has a folder to itself, while OUT may have millions of neighbours.
        if *map != self.layout.out {
            let (name, found) = (map.file_name(), self.bucket.list(&map.parent())?);
            let is_its_own =
                |it: &&str| SIDECARS.contains(it) || if is_zarr { it.starts_with('/') } else { it.is_empty() };
            let suffix = |path: &str| path.strip_prefix(&name).filter(is_its_own).map(String::from);
            return Ok(found.into_iter().filter_map(|(path, file)| Some((suffix(&path)?, file))).collect());
        }
        if !is_zarr {
            return self.look_at_each(SIDECARS.into_iter().chain([""]));
        }
        let inner = || self.with_empty_tombstones(|| self.files(map, detail));
        let (mut found, sidecars) = both(self.width(), inner, || self.look_at_each(SIDECARS))?;
        found.extend(sidecars);
        Ok(found)
    }

    fn make_folder(&self, _: &Place, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn put(&self, draft: DraftId, part: &Place, content: &mut dyn Read, size: u64) -> io::Result<bool> {
        // Two versions of a single file or of a sidecar may have one tag.
        self.stage(
            draft,
            part,
            (content, size),
            part.file_name().strip_prefix(STAGED).is_some_and(|it| it.is_empty() || SIDECARS.contains(&it)),
        )
    }

    fn copy(&self, file: &Place, part: &Place, size: u64) -> io::Result<bool> {
        let copied = if self.copies(size)? {
            self.bucket.copy(file, part, None)
        } else if self.bucket.can_copy(part, size) && self.copies_by_uploads() {
            self.bucket.copy_by_upload(file, part)
        } else {
            Ok(None)
        };
        Ok(unless_unconfirmed(copied)?.is_some())
    }

    fn sign(&self, DraftId { claim, .. }: DraftId, content: Bytes) -> Bytes {
        let signature = claim.log.wrapping_add(claim.number as u32);
        let mut signed = Vec::from(content);
        match signed.first() {
            _ if signed.starts_with(&GZIP) && signed.len() > TIME.end => {
                signed[TIME].copy_from_slice(&signature.to_le_bytes())
            }
            Some(b'{' | b'<') => {
                signed.extend((0..u32::BITS).map(|bit| b" \t"[(signature >> bit & 1) as usize]).chain(*b"\n"))
            }
            _ => {}
        }
        signed.into()
    }

    fn discard(&self, folder: &Place) -> io::Result<()> {
        let list = || {
            Ok::<_, io::Error>(self.bucket.list(folder)?.into_iter().partition(|(path, _)| path.starts_with(UPLOADS)))
        };
        let paths = |files: Vec<_>| -> Vec<String> { files.into_iter().map(|(path, _)| path).collect() };
        let (mut notes, parts): (Vec<_>, Vec<_>) = list()?;
        if let Some(largest) = parts.iter().map(|(_, part)| part.size).max() {
            self.bucket.delete_all(folder, &paths(parts))?;
            // An installer notes its upload before its last look at the source. So it finds that gone, or its note is found.
            if !self.copies(largest)? {
                (notes, _) = list()?;
            }
        }
        let notes = paths(notes);
        each(self.width(), &notes, |note| self.abort_noted(&folder.join(note)))?;
        self.bucket.delete_all(folder, &notes)
    }

    fn remove(&self, map: &Place, suffixes: &[String], _: &Place) -> io::Result<()> {
        let paths: Vec<_> = suffixes.iter().map(|suffix| map.file_name() + suffix).collect();
        self.bucket.delete_all(&map.parent(), &paths)
    }

    fn obstacles(&self, found: &Files, metadata: &Metadata) -> io::Result<Vec<Obstacle>> {
        let conditions = self.conditions()?;
        let is_another_grid = self.layout.is_zarr()
            && files::has_map(found)
            && !zarr::is_alike(&self.old_metadata(found, metadata)?, metadata);
        let must_go =
            |suffix: &String| tombstone(suffix).is_none() && (is_another_grid || !metadata.contains_key(suffix));
        let obstacles = [
            (!conditions.on_uploads, Obstacle::IgnoresConditions),
            (!conditions.on_deletions && found.keys().any(must_go), Obstacle::CannotDelete),
            (is_another_grid, Obstacle::AnotherGrid),
        ];
        Ok(obstacles.into_iter().filter_map(|(is_there, obstacle)| is_there.then_some(obstacle)).collect())
    }

    fn plan(&self, staging: Staging) -> io::Result<(Plan, Option<Stamps>)> {
        Ok((self.make_plan(staging)?, None))
    }

    fn catch_up(&self, mut plan: Arc<Plan>) -> io::Result<Arc<Plan>> {
        let size_of_part = |suffix: &str| plan.steps.iter().rev().find_map(|step| step.parts.get(suffix).copied());
        let mut added = self.look_at_each(SIDECARS)?;
        added.retain(|suffix, _| !plan.replaced.contains_key(suffix) && size_of_part(suffix).is_none());
        // In this order, since what was added once the new map showed is that one's.
        let index = if self.layout.is_zarr() { zarr::CONSOLIDATED } else { "" };
        let is_old =
            |found: Tagged| plan.replaced.get(index) == Some(&found) || size_of_part(index) != Some(found.size);
        if added.is_empty() || !self.look_at(index)?.is_none_or(is_old) {
            return Ok(plan);
        }
        for suffix in added.into_keys() {
            if tombstone(&suffix).is_none() && !self.conditions()?.on_deletions {
                let sidecar = suffixed(&self.layout.out, &suffix);
                return Err(io::Error::other(format!("this store cannot delete {sidecar} safely; remove that first")));
            }
            Arc::make_mut(&mut plan).remove_first.push(suffix);
        }
        Ok(plan)
    }

    fn has_parts(&self, version: &Version, plan: &Plan) -> io::Result<bool> {
        let found = self.files(&self.layout.draft(version.draft), Detail::Sizes)?;
        let at_out = if plan.placed.is_empty() { Files::new() } else { self.map(&self.layout.out, Detail::Sizes)? };
        Ok(plan.is_staged_in(&found) && plan.placed.keys().all(|suffix| at_out.contains_key(suffix)))
    }

    fn install(&self, version: &Version, plan: &Plan, is_pending: IsPending) -> io::Result<Option<Installed>> {
        install::Installer { objects: self, version, plan, is_pending, key: crate::random() as u32 }.run().map(Some)
    }

    fn own_copies(&self, kept: &Place) -> Files {
        let (kept, copied) = (kept.to_string(), self.copied.lock().unwrap());
        copied.iter().filter_map(|(url, file)| Some((url.strip_prefix(&kept)?.to_owned(), file.clone()))).collect()
    }

    fn placing(&self) -> Option<&dyn Placing> {
        self.layout.is_zarr().then_some(self)
    }
}
