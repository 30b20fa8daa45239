//! An output in an object store.

mod install;
mod placing;
mod zarr;

use std::io::{self, ErrorKind, Read};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use seamline_store::{Bucket, Place, Upload};

use crate::files::{self, AUXILIARY, Files, Metadata, SIDECARS};
use crate::layout::{Layout, STAGED, suffixed};
use crate::nonce;
use crate::state::{DraftId, Position, Stamps, Version};
use crate::storage::{
    Detail, Installed, IsPending, Obstacle, Placing, Plan, Staging, Step, Storage, each, unless_absent,
};

/// A larger object is sent and read in parts.
const WHOLE_BYTES_MAX: u64 = 8 << 20;

/// The parts of an upload take room until it is aborted, and no listing shows them. So the id of a larger one is noted.
const UNNOTED_BYTES_MAX: u64 = 1 << 20;

/// The folder of those notes in a draft.
const UPLOADS: &str = "uploads/";

/// A sidecar that says nothing.
const BLANK: &str = "<PAMDataset/>\n";

/// How gzip's header begins, and where it has a time that no reader heeds: RFC 1952, section 2.3.
const GZIP: [u8; 3] = [0x1f, 0x8b, 8];
const TIME: std::ops::Range<usize> = 4..8;

/// A tag that no store has given out.
const NO_TAG: &str = "00000000000000000000000000000000";

/// Which kinds of request a store refuses if their condition does not hold. Many servers that speak S3 ignore some.
#[derive(Clone, Copy, PartialEq)]
struct Conditions {
    on_puts: bool,
    on_copies: bool,
    on_deletions: bool,
}

pub(crate) struct Objects {
    layout: Layout,
    bucket: Arc<dyn Bucket>,
    conditions: OnceLock<Conditions>,
    copies_by_uploads: OnceLock<bool>,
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
        Objects { layout, bucket, conditions: OnceLock::new(), copies_by_uploads: OnceLock::new() }
    }

    /// Tries each kind of request with a condition that does not hold. The objects for that stay, so that it takes
    /// the time of one request from then on.
    fn conditions(&self) -> io::Result<Conditions> {
        if let Some(&known) = self.conditions.get() {
            return Ok(known);
        }
        let bucket = &self.bucket;
        let probes = ["put", "copy", "delete"].map(|name| self.probe(name));
        let [put, copy, delete] = &probes;
        let create = |probe: &Place| bucket.put(probe, "probe".into(), None);
        let is_refused = |&kind: &usize| {
            let refusal = match kind {
                0 => create(put).map(|tag| tag.is_none()),
                1 => bucket.put(put, "probe".into(), Some(NO_TAG)).map(|tag| tag.is_none()),
                2 => Ok(bucket.can_copy(put, 0) && matches!(bucket.copy(put, copy, Some(NO_TAG)), Ok(None))),
                _ => Ok(matches!(bucket.delete(delete, NO_TAG), Ok(false))),
            };
            Ok(unless_absent(refusal)? == Some(true))
        };
        let mut refused = each(self.width(), 0..4, is_refused)?;
        if refused.contains(&false) {
            each(self.width(), probes.clone(), create)?;
            refused = each(self.width(), 0..4, is_refused)?;
        }
        let on_puts = refused[0] && refused[1];
        Ok(*self.conditions.get_or_init(|| Conditions {
            on_puts,
            on_copies: on_puts && refused[2],
            on_deletions: refused[3],
        }))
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
    ) -> io::Result<()> {
        if size <= WHOLE_BYTES_MAX && !is_fenced {
            let mut whole = vec![0; size as usize];
            content.read_exact(&mut whole)?;
            return self.bucket.put(part, whole.into(), None).map(drop);
        }
        let watch = |upload: Upload| match upload {
            Upload::Begun(id) if size > UNNOTED_BYTES_MAX => self.note(draft, part, id),
            _ => Ok(()),
        };
        match self.bucket.upload(part, (content, size), None, &watch) {
            // A request that was repeated may find that its own first try has completed the upload.
            Err(error) if error.kind() == ErrorKind::NotFound && self.bucket.head(part)?.is_some() => Ok(()),
            uploaded => uploaded.map(drop),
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
    /// else's chunk it is any number, or none.
    fn signer(&self, log: u32, suffix: &str) -> io::Result<Option<u64>> {
        let head = match self.bucket.get(&suffixed(&self.layout.out, suffix), Some(0..TIME.end as u64)) {
            // A store refuses any range of an object that has been emptied meanwhile.
            Err(error) if error.kind() == ErrorKind::Unsupported => None,
            head => unless_absent(head)?,
        };
        let signature = head.filter(|it| it.starts_with(&GZIP)).and_then(|it| it.get(TIME)?.try_into().ok());
        Ok(signature.map(|it| u32::from_le_bytes(it).wrapping_sub(log).into()))
    }

    /// Deletes an object at OUT whose tag will not return, or else empties it. Says whether it had that tag.
    fn delete(&self, claim: Position, suffix: &str, tag: &str) -> io::Result<bool> {
        let object = suffixed(&self.layout.out, suffix);
        match tombstone(suffix) {
            Some(blank) if !self.conditions()?.on_deletions => {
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

/// What can take the place of a file that cannot be deleted safely, if anything can.
fn tombstone(suffix: &str) -> Option<Bytes> {
    if suffix.ends_with(AUXILIARY) {
        return Some(BLANK.into());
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
        Ok(self.bucket.put(record, content, None)?.is_some())
    }

    fn entries(&self, folder: &Place) -> io::Result<Vec<String>> {
        self.bucket.entries(folder)
    }

    fn files(&self, folder: &Place, _: Detail) -> io::Result<Files> {
        Ok(self.bucket.list(folder)?.into_iter().map(|(path, file)| (format!("/{path}"), file)).collect())
    }

    fn map(&self, map: &Place, detail: Detail) -> io::Result<Files> {
        if self.layout.is_zarr() {
            return self.files(map, detail);
        }
        // A kept map has a folder to itself, while OUT may have millions of neighbours.
        if *map != self.layout.out {
            let (name, found) = (map.file_name(), self.bucket.list(&map.parent())?);
            let suffix = |path: &str| {
                path.strip_prefix(&name).filter(|it| it.is_empty() || SIDECARS.contains(it)).map(String::from)
            };
            return Ok(found.into_iter().filter_map(|(path, file)| Some((suffix(&path)?, file))).collect());
        }
        let head = |&suffix: &&str| Ok(self.bucket.head(&suffixed(map, suffix))?.map(|file| (suffix.to_owned(), file)));
        Ok(each(self.width(), SIDECARS.into_iter().chain([""]), head)?.into_iter().flatten().collect())
    }

    fn make_folder(&self, _: &Place, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn put(&self, draft: DraftId, part: &Place, content: &mut dyn Read, size: u64) -> io::Result<()> {
        // Two versions of a single file may have one tag.
        self.stage(draft, part, (content, size), part.file_name() == STAGED)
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

    fn remove(&self, map: &Place, suffixes: &[String]) -> io::Result<()> {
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
            (!conditions.on_puts, Obstacle::IgnoresConditions),
            (!conditions.on_deletions && found.keys().any(must_go), Obstacle::CannotDelete),
            (is_another_grid, Obstacle::AnotherGrid),
        ];
        Ok(obstacles.into_iter().filter_map(|(is_there, obstacle)| is_there.then_some(obstacle)).collect())
    }

    fn plan(
        &self,
        Staging { draft, mut parts, metadata, found, is_first, placed, has_late_placers, .. }: Staging,
    ) -> io::Result<(Plan, Option<Stamps>)> {
        let (old, mut metadata) = (self.old_metadata(found, metadata)?, metadata.clone());
        let is_alike = zarr::is_alike(&old, &metadata);
        for (gaps, blank) in zarr::gaps_to_fill(&parts.parts, &metadata, (found, &old), [is_first, has_late_placers]) {
            let (staged, blank) = (self.layout.staged(draft, &parts.source), self.sign(draft, blank));
            each(self.width(), &gaps, |suffix| self.bucket.put(&suffixed(&staged, suffix), blank.clone(), None))?;
            parts.parts.extend(gaps.into_iter().map(|suffix| (suffix, blank.len() as u64)));
        }
        if is_alike || !placed.own.is_empty() {
            parts.renamed = zarr::take_free_names(&old, &mut metadata);
        }
        let (mut replaced, mut in_use, mut strays) = (found.clone(), Files::new(), placed.litter);
        for (part, suffix) in placed.own {
            if zarr::name_at_out(&part, &parts.renamed) != suffix {
                return Err(io::Error::other("another program has changed it while the new version was written"));
            } else if parts.parts.remove(&part).is_some() {
                in_use.extend(replaced.remove_entry(&suffix));
            } else {
                strays.insert(suffix);
            }
        }
        strays.retain(|suffix| found[suffix].size > 0);
        // No map ever lies beside the sidecar of another. If the two have the same, the map is never without it.
        let text =
            |metadata: &Metadata, suffix: &str| metadata.get(suffix).map(|it| it.slice(..it.trim_ascii_end().len()));
        let is_misleading = |suffix: &&String| match SIDECARS.contains(&suffix.as_str()) {
            true => !old.contains_key(*suffix) || text(&old, suffix) != text(&metadata, suffix),
            false => files::is_json(suffix) && !is_alike,
        };
        let remove_first: Vec<_> = found.keys().filter(is_misleading).cloned().collect();

        let source = nonce();
        let staged = self.layout.staged(draft, &source);
        let stage = |&(suffix, content): &(&String, &Bytes)| {
            let content = self.sign(draft, content.clone());
            let takes_a_free_name = !found.contains_key(suffix) || remove_first.contains(suffix);
            self.stage(draft, &suffixed(&staged, suffix), (&mut &*content, content.len() as u64), takes_a_free_name)?;
            Ok((suffix.clone(), content.len() as u64))
        };
        let (last, others) = each(self.width(), &metadata, stage)?.into_iter().partition(|(it, _)| zarr::is_index(it));
        let mut steps = vec![parts];
        steps.extend([others, last].map(|parts| Step { source: source.clone(), parts, renamed: Vec::new() }));
        steps.retain(|step| !step.parts.is_empty());
        let unread = files::essential(&replaced).map(|(suffix, _)| suffix);
        let unread = Vec::from_iter(unread.filter(|&suffix| !strays.contains(suffix) && zarr::is_unread(suffix, &old)));
        let if_earlier = |&suffix: &&String| {
            Ok(self.signer(draft.claim.log, suffix)?.filter(|&it| it < draft.claim.number).map(|_| suffix.clone()))
        };
        strays.extend(each(self.width(), unread, if_earlier)?.into_iter().flatten());
        Ok((Plan { replaced, strays, remove_first, steps, placed: in_use, ..Plan::default() }, None))
    }

    fn has_parts(&self, version: &Version, plan: &Plan) -> io::Result<bool> {
        let found = self.files(&self.layout.draft(version.draft), Detail::Sizes)?;
        let has_all =
            |step: &Step| step.parts.keys().all(|it| found.contains_key(&format!("/{}/{STAGED}{it}", step.source)));
        let at_out = if plan.placed.is_empty() { Files::new() } else { self.map(&self.layout.out, Detail::Sizes)? };
        Ok(plan.steps.iter().all(has_all) && plan.placed.keys().all(|suffix| at_out.contains_key(suffix)))
    }

    fn install(&self, version: &Version, plan: &Plan, is_pending: IsPending) -> io::Result<Option<Installed>> {
        install::Installer { objects: self, version, plan, is_pending, key: crate::random() as u32 }.run().map(Some)
    }

    fn placing(&self) -> Option<&dyn Placing> {
        self.layout.is_zarr().then_some(self)
    }
}
