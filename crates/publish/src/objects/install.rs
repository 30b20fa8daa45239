//! Installs a version by copies, since a store cannot rename.
//!
//! Every object at OUT is first copied to the kept versions. Every write and deletion there then names the tag that the
//! commit has recorded, so it fails if anything has come since: a file of somebody's, the work of another installer, or
//! a later version. Only then does the installer look, and it goes on only if the log says that it is not late.
//!
//! The same bytes may get the same tag again. So small parts are [signed](crate::storage::Storage::sign), and the others
//! are moved out of a draft that is discarded before the next commit.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read};

use bytes::Bytes;
use seamline_io::pulse;
use seamline_store::{Place, Tagged, Upload};

use super::{BLANK, Objects, WHOLE_BYTES_MAX, unless_unconfirmed, zarr};
use crate::files::{self, AUXILIARY};
use crate::layout::suffixed;
use crate::state::{KeptId, Version};
use crate::storage::{Installed, IsPending, MANY, Plan, Step, Storage, both, each};

/// How often one object is tried, if something else is written there each time or the store confirms no copy.
const TRIES: usize = 64;

/// So many bytes pass through this process at once. Each object is held whole.
const RELAYED_BYTES_MAX: u64 = 64 << 20;

pub(super) struct Installer<'a> {
    pub objects: &'a Objects,
    pub version: &'a Version,
    pub plan: &'a Plan,
    pub is_pending: IsPending<'a>,
    /// Names what it sets aside.
    pub key: u32,
}

/// What stops a write that comes late.
#[derive(Clone, Copy, PartialEq)]
enum Fence {
    /// The tag that it replaces never returns. A chunk that replaces nothing can land only where no reader looks.
    Condition,
    /// Its source was staged so that nothing brings it back.
    Source,
    /// Neither holds, so the store is not left to copy it.
    Upload,
}

/// An object that is to be copied, and its size.
type Source<'a> = (&'a Place, u64);

impl Installer<'_> {
    pub fn run(&self) -> io::Result<Installed> {
        let Installer { objects, version, plan, .. } = self;
        let layout = &objects.layout;
        let parts = plan.steps.iter().flat_map(|step| step.parts.values().copied());
        let largest = parts.chain(plan.replaced.values().map(|it| it.size)).fold(1, u64::max).min(WHOLE_BYTES_MAX);
        let (copies, relayed) = (objects.copies(0)?, objects.width().min((RELAYED_BYTES_MAX / largest) as usize));
        // An upload copies only to a free name.
        let width =
            |are_free: bool| if copies || (are_free && self.copies_by_uploads()) { objects.width() } else { relayed };
        let remove = |suffixes: Vec<&String>| each(objects.width(), suffixes, |suffix| self.replace(suffix, None));

        let mut displaced = plan.replaced.clone();
        displaced.retain(|suffix, file| file.size > 0 && !plan.strays.contains(suffix));
        pulse::expect(displaced.len() + plan.steps.iter().map(|step| step.parts.len()).sum::<usize>());
        let keep = |&(suffix, file): &(&String, &Tagged)| {
            Ok(self.keep(suffix, file.size, &layout.kept(version.displaces()))?.map(|kept| (suffix.clone(), kept)))
        };
        let kept = each(width(true), &displaced, keep)?.into_iter().flatten().collect();
        let (indexes, others) = plan.remove_first.iter().partition(|suffix| zarr::is_index(suffix));
        remove(indexes)?;
        remove(others)?;

        let mut installed = plan.placed.clone();
        for step in &plan.steps {
            let staged = layout.staged(version.draft, &step.source);
            let put = |&(suffix, &size): &(&String, &u64)| {
                let name = zarr::name_at_out(suffix, &step.renamed);
                Ok(self
                    .replace(&name, Some((&suffixed(&staged, suffix), size)))?
                    .map(|tag| (name, Tagged { size, tag })))
            };
            let is_free =
                |(suffix, _): &(&String, &u64)| !plan.replaced.contains_key(&zarr::name_at_out(suffix, &step.renamed));
            let (free, taken): (Vec<_>, Vec<_>) = step.parts.iter().partition(is_free);
            let (free, taken) = both(
                objects.width(),
                || each(width(true), free.clone(), put),
                || each(width(false), taken.clone(), put),
            )?;
            installed.extend(free.into_iter().chain(taken).flatten());
        }
        let gone: BTreeSet<_> = installed.keys().chain(&plan.remove_first).collect();
        let (metadata, chunks) =
            displaced.keys().chain(&plan.strays).filter(|it| !gone.contains(it)).partition(|it| files::is_json(it));
        remove(metadata)?;
        remove(chunks)?;
        Ok(Installed { stamps: Some(files::stamps(&installed)), displaced, kept })
    }

    fn copies_by_uploads(&self) -> bool {
        let steps = self.plan.steps.iter().map(|step| step.parts.len());
        steps.chain([self.plan.replaced.len()]).any(|objects| objects >= MANY) && self.objects.copies_by_uploads()
    }

    /// Copies an object at OUT to a kept map, unless that has it. It gives the copy, if the object was still there.
    fn keep(&self, suffix: &str, mut size: u64, map: &Place) -> io::Result<Option<Tagged>> {
        let bucket = &self.objects.bucket;
        let (object, kept) = (suffixed(&self.objects.layout.out, suffix), suffixed(map, suffix));
        for _ in 0..TRIES {
            if let Some(tag) = self.transfer((&object, size), &kept, None, Fence::Condition)? {
                pulse::advance();
                return Ok(Some(Tagged { size, tag }));
            }
            match (bucket.head(&object)?, bucket.head(&kept)?) {
                (Some(now), None) => size = now.size,
                (_, kept) => return Ok(kept),
            }
        }
        Err(io::Error::other(format!("the store does not confirm the copy of {object}")))
    }

    /// Puts a part at OUT and gives its tag there, or without one removes the object.
    fn replace(&self, suffix: &str, part: Option<Source>) -> io::Result<Option<String>> {
        let Objects { bucket, layout, .. } = self.objects;
        let object = suffixed(&layout.out, suffix);
        let is_removed = part.is_some() && self.plan.remove_first.iter().any(|it| it == suffix);
        let recorded = self.plan.replaced.get(suffix);
        let mut expected = recorded.filter(|_| !is_removed).cloned();
        // The old chunks in the version's own arrays are signed, also when they are brought back, and so is all metadata.
        let array =
            suffix.get(..suffix.match_indices('/').nth(1).map_or(0, |(end, _)| end + 1)).filter(|it| !it.is_empty());
        let has_array = |step: &Step| array.is_some_and(|array| step.parts.contains_key(&format!("{array}.zarray")));
        let is_signed = suffix == AUXILIARY || files::is_json(suffix) || self.plan.steps.iter().any(has_array);
        // Each attempt sets aside into a folder of its own, and the removal has had the first ones.
        for attempt in (usize::from(is_removed) * TRIES..).take(TRIES) {
            let tag = expected.as_ref().map(|it| it.tag.as_str());
            let may_return = expected.as_ref().is_some_and(|it| it.size > 0 && (!is_signed || Some(it) != recorded));
            let fence = match suffix.starts_with('/') && !files::is_json(suffix) {
                false => Fence::Source,
                true if may_return => Fence::Upload,
                true => Fence::Condition,
            };
            match (part, tag) {
                (Some(part), _) => {
                    if let Some(tag) = self.transfer(part, &object, tag, fence)? {
                        pulse::advance();
                        return Ok(Some(tag));
                    }
                }
                (None, Some(tag)) if !self.delete(suffix, tag, may_return)? => {}
                (None, _) => return Ok(None),
            }
            expected = bucket.head(&object)?;
            // In this order, so that what was found is no part of a later version.
            if !(self.is_pending)()? {
                return Err(io::Error::other("another process has installed it"));
            }
            let Some(found) = expected.as_ref().filter(|&found| Some(found) != recorded) else { continue };
            let own = self.own_part(suffix);
            if self.is_same(part.or(own.as_ref().map(|(place, size)| (place, *size))), &object, found)? {
                return Ok(Some(found.tag.clone()));
            }
            if !self.is_tombstone(suffix, found)? && !self.is_litter(suffix)? {
                let id = KeptId { key: self.key.wrapping_add(attempt as u32), ..self.version.displaces() };
                self.keep(suffix, found.size, &layout.kept(id))?;
            }
        }
        Err(io::Error::other(format!("the store does not confirm the write of {object}")))
    }

    /// The part that is to come where an object is removed first. Another installer may have put it there already.
    fn own_part(&self, suffix: &str) -> Option<(Place, u64)> {
        let staged = |source| suffixed(&self.objects.layout.staged(self.version.draft, source), suffix);
        let mut steps = self.plan.steps.iter().filter(|step| step.renamed.is_empty());
        steps.find_map(|step| Some((staged(&step.source), *step.parts.get(suffix)?)))
    }

    /// Whether the object that was `found` has the bytes of a part. Tags cannot tell, since they need be no digests.
    fn is_same(&self, part: Option<Source>, object: &Place, found: &Tagged) -> io::Result<bool> {
        let bucket = &self.objects.bucket;
        let Some((part, size)) = part.filter(|&(_, size)| size == found.size) else { return Ok(false) };
        for start in (0..size).step_by(WHOLE_BYTES_MAX as usize) {
            let range = Some(start..size.min(start + WHOLE_BYTES_MAX));
            if unless_unconfirmed(bucket.get(object, range.clone()).map(Some))? != Some(bucket.get(part, range)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn blank(&self) -> Bytes {
        self.objects.sign(self.version.draft, BLANK.into())
    }

    fn is_tombstone(&self, suffix: &str, found: &Tagged) -> io::Result<bool> {
        let read = || self.objects.read(&suffixed(&self.objects.layout.out, suffix));
        Ok(found.size == 0 || (found.size == self.blank().len() as u64 && read()? == Some(self.blank())))
    }

    /// Whether an object that has turned up is a chunk of a writer of ours who is late.
    fn is_litter(&self, suffix: &str) -> io::Result<bool> {
        let own = self.version.draft.claim;
        Ok(zarr::array_of(suffix).is_some() && self.objects.signer(own.log, suffix)?.is_some_and(|it| it <= own.number))
    }

    /// Says whether the object with this tag is gone. If that tag `may_return`, the object first gets one that will not.
    fn delete(&self, suffix: &str, tag: &str, may_return: bool) -> io::Result<bool> {
        let object = suffixed(&self.objects.layout.out, suffix);
        let blank = self.blank();
        let mut tag = Some(tag.to_owned());
        if may_return {
            tag = self.upload(&object, (&mut &*blank, blank.len() as u64), tag.as_deref(), &|| Ok(true))?;
        }
        tag.map_or(Ok(false), |tag| self.objects.delete(self.version.draft.claim, suffix, &tag))
    }

    /// Copies an object, and gives the new tag if the store has confirmed that.
    fn transfer(
        &self,
        (source, size): Source,
        target: &Place,
        expected: Option<&str>,
        fence: Fence,
    ) -> io::Result<Option<String>> {
        let objects @ Objects { bucket, .. } = self.objects;
        if objects.copies(size)? && fence != Fence::Upload {
            return unless_unconfirmed(bucket.copy(source, target, expected));
        }
        if fence == Fence::Condition && expected.is_none() && bucket.can_copy(target, size) && self.copies_by_uploads()
        {
            return unless_unconfirmed(bucket.copy_by_upload(source, target));
        }
        if size <= WHOLE_BYTES_MAX && fence == Fence::Condition {
            return unless_unconfirmed(
                bucket.get(source, None).and_then(|content| bucket.put(target, content, expected)),
            );
        }
        let Some(before) = bucket.head(source)?.filter(|found| found.size == size) else { return Ok(None) };
        let is_unchanged = || Ok(bucket.head(source)?.as_ref() == Some(&before));
        self.upload(target, (&mut objects.open(source, size)?, size), expected, &is_unchanged)
    }

    /// Writes an object by an upload that is noted in the draft, and so is aborted before the next commit.
    fn upload(
        &self,
        target: &Place,
        content: (&mut dyn Read, u64),
        expected: Option<&str>,
        is_wanted: &dyn Fn() -> io::Result<bool>,
    ) -> io::Result<Option<String>> {
        let bucket = &self.objects.bucket;
        // Not every store that heeds the condition of a put heeds that of an upload.
        let is_as_expected = || Ok::<_, io::Error>(bucket.head(target)?.map(|it| it.tag).as_deref() == expected);
        let watch = |upload: Upload| match upload {
            Upload::Begun(id) => self.objects.note(self.version.draft, target, id),
            Upload::Sent if is_wanted()? && (self.is_pending)()? && is_as_expected()? => Ok(()),
            Upload::Sent => Err(ErrorKind::Interrupted.into()),
        };
        if is_as_expected()? { unless_unconfirmed(bucket.upload(target, content, expected, &watch)) } else { Ok(None) }
    }
}
