//! Gives an error to whoever has a Zarr open while one with other classes or on another grid takes its place.
//!
//! Such a reader finds chunks by their paths, so to exchange the folders does not stop it. As [in a store](crate::zarr), the
//! new chunks get the other separator, and tombstones lie under the old names. Later versions of the same meaning keep both.
//!
//! Several processes may do this to one draft, and any may be killed. So a chunk has its new name before it loses the old.

use std::collections::BTreeSet;
use std::{fs, io};

use seamline_io::TEMPORARY_PREFIX;
use seamline_store::Place;

use super::Disk;
use crate::files::{Files, Metadata};
use crate::layout::{SHARED, suffixed};
use crate::state::DraftId;
use crate::storage::{Detail, Step, Storage, unless_absent, unless_denied};
use crate::{nonce, zarr};

impl Disk {
    /// Renames the staged chunks if need be, and gives the metadata that goes with them. `found` is at OUT.
    pub(super) fn name_chunks(
        &self,
        draft: DraftId,
        step: &mut Step,
        metadata: &Metadata,
        found: &Files,
    ) -> io::Result<Metadata> {
        let (staged, mut new) = (self.layout.staged(draft, SHARED), metadata.clone());
        if !metadata.contains_key("/.zgroup") {
            return Ok(new);
        }
        let mut old = Metadata::new();
        for suffix in found.keys().filter(|suffix| zarr::is_telling(suffix, metadata)) {
            old.extend(unless_denied(self.read(&suffixed(&self.layout.out, suffix)))?.map(|it| (suffix.clone(), it)));
        }
        let mut renamed = Vec::new();
        for array in metadata.keys().filter(|suffix| zarr::is_map(metadata, suffix)) {
            let is_switched = |other: &Metadata| zarr::has_slash(other, array) != zarr::has_slash(metadata, array);
            let (mut wanted, file) = (metadata.clone(), suffixed(&staged, array));
            if zarr::is_map(&old, array) && is_switched(&old) == zarr::has_same_meaning(&old, metadata, array) {
                zarr::switch_names(&mut wanted, array);
            }
            // Whoever stages this file first decides for all.
            self.make_folders(&staged, [array])?;
            self.put(draft, &file, &mut &*wanted[array], 0)?;
            wanted.insert(array.clone(), self.read(&file)?.ok_or(io::ErrorKind::NotFound)?);
            renamed.extend(is_switched(&wanted).then(|| zarr::switch_names(&mut new, array)));
        }

        let names = Vec::from_iter(step.parts.keys().map(|it| (it.clone(), zarr::name_at_out(it, &renamed))));
        let moves = || names.iter().filter(|(old, new)| old != new);
        let is_of_another_kind = !old.keys().any(|suffix| zarr::is_map(&new, suffix));
        let is_outdated = |suffix: &&String| {
            let has_gone =
                |array: String| is_of_another_kind && found.contains_key(&array) && !new.contains_key(&array);
            !step.parts.contains_key(*suffix)
                && (zarr::is_unread(suffix, &new) || zarr::array_of(suffix).is_some_and(has_gone))
        };
        let tombstones = BTreeSet::from_iter(found.keys().filter(is_outdated).chain(moves().map(|it| &it.0)));
        self.make_folders(&staged, moves().map(|it| &it.1).chain(tombstones.iter().copied()))?;
        for (old, new) in moves().map(|(old, new)| (suffixed(&staged, old), suffixed(&staged, new))) {
            if !self.link(&old, &new) {
                self.put(draft, &new, &mut self.open_file(&old)?, 0)?;
            }
        }
        self.sync_names(&staged, moves().map(|it| &it.1))?;
        for suffix in &tombstones {
            let file = staged.parent().join(&format!("{TEMPORARY_PREFIX}{}", nonce()));
            io::Write::write_all(&mut fs::File::create_new(&*self.pin(&file)?)?, zarr::REPLACED.as_bytes())?;
            self.rename(&file, &suffixed(&staged, suffix))?;
        }
        self.sync_names(&staged, tombstones)?;

        let sizes = if renamed.is_empty() { Files::new() } else { self.files(&staged, Detail::Sizes)? };
        for (old, new) in moves() {
            step.parts.remove(old);
            step.parts.insert(new.clone(), sizes.get(new).ok_or(io::ErrorKind::NotFound)?.size);
        }
        Ok(new)
    }

    fn sync_names<'a>(&self, map: &Place, suffixes: impl IntoIterator<Item = &'a String>) -> io::Result<()> {
        let mut folders = BTreeSet::new();
        let mut firsts = suffixes.into_iter().filter(|it| folders.insert(it.rsplit_once('/').map(|it| it.0)));
        firsts.try_for_each(|suffix| self.sync_name(&suffixed(map, suffix)))
    }

    pub(super) fn is_tombstone(&self, file: &Place, size: u64) -> io::Result<bool> {
        let read = || unless_denied(unless_absent(self.open_file(file)));
        let has_the_text = |file| io::read_to_string(file).is_ok_and(|text| text == zarr::REPLACED);
        Ok(size == zarr::REPLACED.len() as u64 && self.layout.is_zarr() && read()?.is_some_and(has_the_text))
    }
}
