//! The requests behind [placing](crate::placing).

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use seamline_store::Tagged;

use super::Objects;
use crate::files::{self, Files, Metadata};
use crate::layout::suffixed;
use crate::state::{Position, State};
use crate::storage::{Detail, FreeNames, Leftover, Placed, Placing, Storage, both, each, unless_absent};
use crate::zarr;

impl Objects {
    /// Those of some suffixes that name a chunk where no reader of these files looks, and the arrays' metadata.
    fn unread<'a>(&self, found: &Files, suffixes: Vec<&'a str>) -> io::Result<(Vec<&'a str>, Metadata)> {
        let arrays: BTreeSet<_> = suffixes.iter().filter_map(|suffix| zarr::array_of(suffix)).collect();
        let arrays = self.read_at_out(arrays.iter().filter(|&array| found.contains_key(array)))?;
        let has_no_array = |suffix| zarr::array_of(suffix).is_some_and(|array| !arrays.contains_key(&array));
        let unread = suffixes.into_iter().filter(|suffix| has_no_array(suffix) || zarr::is_unread(suffix, &arrays));
        Ok((unread.collect(), arrays))
    }
}

impl Placing for Objects {
    fn free_names(&self, shown: &Files, chunk: &str, metadata: &Metadata) -> io::Result<Option<FreeNames>> {
        let (old, heeds_puts) = both(self.width(), || self.old_metadata(shown, metadata), || self.heeds_puts())?;
        if !heeds_puts || (files::has_map(shown) && !zarr::is_alike(&old, metadata)) {
            return Ok(None);
        }
        let mut metadata = metadata.clone();
        let renamed = zarr::take_free_names(&old, &mut metadata);
        let is_free = zarr::early_notice(&old, &metadata).is_empty()
            && !self.unread(shown, vec![&zarr::name_at_out(chunk, &renamed)])?.0.is_empty();
        let are_emptied = !renamed.is_empty();
        Ok(is_free.then_some(FreeNames { renamed, are_emptied }))
    }

    fn place(&self, names: &FreeNames, suffix: &str, content: Bytes) -> io::Result<Option<Tagged>> {
        let name = zarr::name_at_out(suffix, &names.renamed);
        let object = suffixed(&self.layout.out, &name);
        let put = |expected: Option<&str>| {
            Ok::<_, io::Error>(unless_absent(self.bucket.put_to_stay(&object, content.clone(), expected))?.flatten())
        };
        let mut tag = if names.are_emptied { None } else { put(None)? };
        if tag.is_none() {
            tag = match self.look_at(&name)? {
                Some(Tagged { size: 1.., .. }) => None,
                found => put(found.as_ref().map(|emptied| &*emptied.tag))?,
            };
        }
        Ok(tag.map(|tag| Tagged { size: content.len() as u64, tag }))
    }

    fn has_placed(&self, claim: Position, names: &FreeNames, suffix: &str) -> io::Result<bool> {
        Ok(self.signer(claim.log, &zarr::name_at_out(suffix, &names.renamed))? == Some(claim.number))
    }

    fn placed(&self, found: &Files, state: &State, writer: Option<(u64, &Files)>) -> io::Result<Placed> {
        let (unread, arrays) = self.unread(found, found.keys().map(String::as_str).collect())?;
        let signer = |&&suffix: &&&str| match writer {
            _ if found[suffix].size == 0 => Ok(None),
            Some((own, receipts)) if receipts.get(&zarr::dotted(suffix)) == found.get(suffix) => Ok(Some(own)),
            _ => self.signer(state.at.log, suffix),
        };
        let mut placed = Placed::default();
        for (&suffix, signer) in unread.iter().zip(each(self.width(), &unread, signer)?) {
            // Without an old array beside it, the new one keeps its dots.
            let is_usable = zarr::dotted(suffix) == suffix || zarr::is_unread(suffix, &arrays);
            if is_usable && writer.is_some_and(|(own, _)| signer == Some(own)) {
                placed.own.insert(zarr::dotted(suffix), suffix.into());
            } else if found[suffix].size == 0
                || signer.is_some_and(|claim| claim == 0 || state.placers.contains(&claim))
            {
                placed.litter.insert(suffix.into());
            }
        }
        Ok(placed)
    }

    fn unplace(&self, claim: Position, leftover: Leftover) -> io::Result<()> {
        let found = self.map(&self.layout.out, Detail::Tags)?;
        let (unread, _) = self.unread(&found, files::essential(&found).map(|(suffix, _)| &**suffix).collect())?;
        let remove = |&suffix: &&str| {
            Ok(self.signer(claim.log, suffix)? == Some(claim.number)
                && self.delete(claim, suffix, &found[suffix].tag, leftover)?)
        };
        each(self.width(), unread, remove).map(drop)
    }

    fn take_back(&self, claim: Position, names: &FreeNames, receipts: &Files, leftover: Leftover) -> io::Result<()> {
        let remove = |(suffix, file): &(&String, &Tagged)| {
            self.delete(claim, &zarr::name_at_out(suffix, &names.renamed), &file.tag, leftover)
        };
        each(self.width(), receipts, remove).map(drop)
    }
}
