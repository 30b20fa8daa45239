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

use super::{BLANK, Objects, WHOLE_BYTES_MAX, unless_unconfirmed};
use crate::files::{self, AUXILIARY, Files};
use crate::layout::{number_in, suffixed};
use crate::state::{KeptId, Version};
use crate::storage::{Installed, IsPending, Leftover, MANY, Plan, Step, Storage, both, each};
use crate::{patching, zarr};

/// How often one object is tried, if something else is written there each time or the store confirms no copy.
pub(super) const TRIES: usize = 64;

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

/// What is to become of an object at OUT.
#[derive(Clone, Copy)]
enum Change<'a> {
    /// It gives way to a part of the step with this number. An earlier step may have put the third there.
    Put(usize, Source<'a>, Option<&'a Tagged>),
    Remove(Leftover),
}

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

        let mut displaced = plan.replaced.clone();
        displaced.retain(|suffix, file| file.size > 0 && !plan.strays.contains(suffix));
        pulse::expect(displaced.len() + plan.steps.iter().map(|step| step.parts.len()).sum::<usize>());
        let keep = |&(suffix, file): &(&String, &Tagged)| {
            Ok(self.keep(suffix, file.size, &layout.kept(version.displaces()))?.map(|kept| (suffix.clone(), kept)))
        };
        let kept: Files = each(width(true), &displaced, keep)?.into_iter().flatten().collect();
        self.remove(plan.remove_first.iter().collect(), Leftover::Nothing)?;

        let names = plan.steps.iter().flat_map(|step| step.parts.keys().map(|it| zarr::name_at_out(it, &step.renamed)));
        let gone = BTreeSet::from_iter(names.chain(plan.placed.keys().chain(&plan.remove_first).cloned()));
        let (mut metadata, chunks) =
            displaced.keys().chain(&plan.strays).filter(|it| !gone.contains(*it)).partition(|it| files::is_json(it));
        let mut installed = plan.placed.clone();
        for (number, step) in plan.steps.iter().enumerate() {
            if step.follows_removals {
                self.remove(std::mem::take(&mut metadata), Leftover::Nothing)?;
            }
            let staged = layout.staged(version.draft, &step.source);
            let put = |&(suffix, &size): &(&String, &u64)| {
                let (name, part) = (zarr::name_at_out(suffix, &step.renamed), suffixed(&staged, suffix));
                let tag = self.replace(&name, Change::Put(number, (&part, size), installed.get(&name)))?;
                Ok(tag.map(|tag| (name, Tagged { size, tag })))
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
        self.remove(metadata, Leftover::Nothing)?;
        self.remove(chunks, Leftover::Tombstone)?;

        // The commit has recorded what was at OUT then, and the copies are of what was there later.
        displaced.retain(|suffix, _| kept.contains_key(suffix));
        if displaced != kept && self.has_met_an_edit()? {
            displaced.clone_from(&kept);
        }
        for (suffix, file) in plan.staying.iter().flatten() {
            displaced.insert(suffix.clone(), file.clone());
            installed.insert(suffix.clone(), file.clone());
        }
        let kept = kept.into_iter().map(|(suffix, file)| (self.kept_suffix(&suffix), file)).collect();
        Ok(Installed { stamps: Some(files::stamps(&installed)), displaced, kept })
    }

    fn kept_suffix(&self, suffix: &str) -> String {
        if self.plan.staying.is_some() { patching::kept_suffix(suffix) } else { suffix.into() }
    }

    /// Whether any installer of this version has had to set aside what the commit had not recorded.
    fn has_met_an_edit(&self) -> io::Result<bool> {
        let (id, names) = (self.version.displaces(), self.objects.entries(&self.objects.layout.all_kept())?);
        Ok(names.iter().any(|name| number_in(name) == Some(id.version) && *name != id.to_string()))
    }

    fn remove(&self, suffixes: Vec<&String>, leftover: Leftover) -> io::Result<()> {
        zarr::RANKS.into_iter().rev().try_for_each(|rank| {
            let suffixes = suffixes.iter().filter(|suffix| zarr::rank(suffix) == rank);
            each(self.objects.width(), suffixes, |suffix| self.replace(suffix, Change::Remove(leftover))).map(drop)
        })
    }

    fn copies_by_uploads(&self) -> bool {
        let steps = self.plan.steps.iter().map(|step| step.parts.len());
        steps.chain([self.plan.replaced.len()]).any(|objects| objects >= MANY) && self.objects.copies_by_uploads()
    }

    /// Copies an object at OUT to a kept map, unless that has it. It gives the copy, if the object was still there.
    fn keep(&self, suffix: &str, mut size: u64, map: &Place) -> io::Result<Option<Tagged>> {
        let bucket = &self.objects.bucket;
        let (object, kept) = (suffixed(&self.objects.layout.out, suffix), suffixed(map, &self.kept_suffix(suffix)));
        for _ in 0..TRIES {
            if let Some(tag) = self.transfer((&object, size), &kept, None, Fence::Condition)? {
                pulse::advance();
                let copy = Tagged { size, tag };
                self.objects.copied.lock().unwrap().insert(kept.to_string(), copy.clone());
                return Ok(Some(copy));
            }
            match (bucket.head(&object)?, bucket.head(&kept)?) {
                (Some(now), None) => size = now.size,
                (_, kept) => return Ok(kept),
            }
        }
        Err(io::Error::other(format!("the store does not confirm the copy of {object}")))
    }

    /// Gives the tag that a part has at OUT, unless another installer has gone on to a later one.
    fn replace(&self, suffix: &str, change: Change) -> io::Result<Option<String>> {
        let layout = &self.objects.layout;
        let object = suffixed(&layout.out, suffix);
        let recorded = self.plan.replaced.get(suffix);
        let (is_removed, earlier) = match change {
            Change::Put(.., earlier) => (self.plan.remove_first.iter().any(|it| it == suffix), earlier),
            Change::Remove(_) => (false, None),
        };
        let mut expected = earlier.or(recorded.filter(|_| !is_removed)).cloned();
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
            match (change, tag) {
                (Change::Put(_, part, _), _) => {
                    if let Some(tag) = self.transfer(part, &object, tag, fence)? {
                        pulse::advance();
                        return Ok(Some(tag));
                    }
                }
                (Change::Remove(leftover), Some(tag)) if !self.delete(suffix, tag, may_return, leftover)? => {}
                // It has turned up since the commit.
                (Change::Remove(_), None) if attempt == 0 => {}
                (Change::Remove(_), _) => return Ok(None),
            }
            expected = self.objects.look_at(suffix)?;
            // In this order, so that what was found is no part of a later version.
            if !(self.is_pending)()? {
                return Err(io::Error::other("another process has installed it"));
            }
            let Some(found) = expected.as_ref().filter(|&found| Some(found) != recorded) else { continue };
            let is_notice = match (change, self.step_of(suffix, found)?) {
                (Change::Put(own, ..), Some(step)) if step < own => true,
                (Change::Put(own, ..), Some(step)) => return Ok((step == own).then(|| found.tag.clone())),
                (Change::Remove(_), Some(_)) => return Ok(None),
                (_, None) => false,
            };
            // Another installer may have gone on while the object was being compared.
            let is_still_there = || Ok::<_, io::Error>(self.objects.look_at(suffix)?.as_ref() == Some(found));
            if !is_notice && !self.is_tombstone(suffix, found)? && !self.is_litter(suffix)? && is_still_there()? {
                let id = KeptId { key: self.key.wrapping_add(attempt as u32), ..self.version.displaces() };
                self.keep(suffix, found.size, &layout.kept(id))?;
            }
        }
        Err(io::Error::other(format!("the store does not confirm the write of {object}")))
    }

    /// The number of the step that has put an object at OUT, if any installer's has.
    fn step_of(&self, suffix: &str, found: &Tagged) -> io::Result<Option<usize>> {
        let layout = &self.objects.layout;
        for (number, step) in self.plan.steps.iter().enumerate() {
            // To change the separator twice brings the first back.
            let name = zarr::name_at_out(suffix, &step.renamed);
            let part = suffixed(&layout.staged(self.version.draft, &step.source), &name);
            if step.parts.get(&name) == Some(&found.size)
                && self.is_same((&part, found.size), &suffixed(&layout.out, suffix))?
            {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Whether an object has the bytes of a part. Tags cannot tell, since they need be no digests.
    fn is_same(&self, (part, size): Source, object: &Place) -> io::Result<bool> {
        let bucket = &self.objects.bucket;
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
    fn delete(&self, suffix: &str, tag: &str, may_return: bool, leftover: Leftover) -> io::Result<bool> {
        let object = suffixed(&self.objects.layout.out, suffix);
        let blank = self.blank();
        let mut tag = Some(tag.to_owned());
        if may_return {
            tag = self.upload(&object, (&mut &*blank, blank.len() as u64), tag.as_deref(), &|| Ok(true))?;
        }
        tag.map_or(Ok(false), |tag| self.objects.delete(self.version.draft.claim, suffix, &tag, leftover))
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
        // Some stores call the copy of an object that is gone a bad request.
        let unless_gone = |copied| match unless_unconfirmed(copied) {
            Err(_) if bucket.head(source).is_ok_and(|found| found.is_none()) => Ok(None),
            copied => copied,
        };
        if objects.copies(size)? && fence != Fence::Upload {
            return unless_gone(bucket.copy(source, target, expected));
        }
        if fence == Fence::Condition && expected.is_none() && bucket.can_copy(target, size) && self.copies_by_uploads()
        {
            return unless_gone(bucket.copy_by_upload(source, target));
        }
        if objects.conditions()?.need_puts() || (size <= WHOLE_BYTES_MAX && fence == Fence::Condition) {
            return unless_unconfirmed(
                bucket.get(source, None).and_then(|content| bucket.put(target, content, expected)),
            );
        }
        if fence == Fence::Source && size <= WHOLE_BYTES_MAX {
            // A part is never changed, so it is enough that it is still there.
            let content = unless_unconfirmed(bucket.get(source, None).map(Some))?;
            let Some(content) = content.filter(|it| it.len() as u64 == size) else { return Ok(None) };
            return self.upload(target, (&mut &*content, size), expected, &|| Ok(bucket.head(source)?.is_some()));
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
        is_wanted: &(dyn Fn() -> io::Result<bool> + Sync),
    ) -> io::Result<Option<String>> {
        let bucket = &self.objects.bucket;
        // Not every store that heeds the condition of a put heeds that of an upload.
        let is_as_expected = || Ok::<_, io::Error>(bucket.head(target)?.map(|it| it.tag).as_deref() == expected);
        let is_due = || both(self.objects.width(), is_wanted, self.is_pending).map(|answers| answers == (true, true));
        let watch = |upload: Upload| match upload {
            Upload::Begun(id) => self.objects.note(self.version.draft, target, id),
            Upload::Sent if is_due()? && is_as_expected()? => Ok(()),
            Upload::Sent => Err(ErrorKind::Interrupted.into()),
        };
        if content.1 > WHOLE_BYTES_MAX && !is_as_expected()? {
            return Ok(None);
        }
        unless_unconfirmed(bucket.upload(target, content, expected, &watch))
    }
}
