//! Stages a version's metadata in a store, and puts the steps of its install in order.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;

use super::{BLANK, Objects};
use crate::files::{self, AUXILIARY, Files, Metadata, SIDECARS};
use crate::layout::suffixed;
use crate::nonce;
use crate::storage::{Plan, Staging, Step, Storage, each};
use crate::zarr;

/// A part is held whole while it is put.
const PUT_BYTES_MAX: u64 = 1 << 30;

impl Objects {
    pub(super) fn make_plan(
        &self,
        Staging { draft, mut parts, metadata, found, is_first, placed, has_late_placers, .. }: Staging,
    ) -> io::Result<Plan> {
        if self.conditions()?.need_puts() && parts.parts.values().any(|&size| size > PUT_BYTES_MAX) {
            return Err(io::Error::other("this store cannot take a file of over 1 GiB safely; write a .vrt"));
        }
        let (old, mut metadata) = (self.old_metadata(found, metadata)?, metadata.clone());
        // A put carries its own bytes. If the map that it was for has been removed, it can land on any name that stays free.
        if self.conditions()?.need_puts() && !self.layout.is_zarr() && !self.layout.is_mosaic() {
            metadata.entry(AUXILIARY.into()).or_insert(BLANK.into());
        }
        let is_alike = zarr::is_alike(&old, &metadata);
        for (gaps, blank) in zarr::gaps_to_fill(&parts.parts, &metadata, (found, &old), [is_first, has_late_placers]) {
            let (staged, blank) = (self.layout.staged(draft, &parts.source), self.sign(draft, blank));
            each(self.width(), &gaps, |suffix| self.bucket.put(&suffixed(&staged, suffix), blank.clone(), None))?;
            parts.parts.extend(gaps.into_iter().map(|suffix| (suffix, blank.len() as u64)));
        }
        parts.renamed = zarr::take_free_names(&old, &mut metadata);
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
            false => (files::is_sidecar(suffix) && found[*suffix].size > 0) || (files::is_json(suffix) && !is_alike),
        };
        let written = BTreeSet::from_iter(parts.parts.keys().map(|part| zarr::name_at_out(part, &parts.renamed)));
        let in_gaps = zarr::read_among(replaced.keys().filter(|suffix| !written.contains(*suffix)), &metadata);
        if !in_gaps.is_empty() && !self.conditions()?.on_deletions {
            return Err(io::Error::new(
                io::ErrorKind::Unsupported,
                "this store cannot safely delete the chunks that the version lacks; remove the map first",
            ));
        }
        let remove_first = Vec::from_iter(found.keys().filter(is_misleading).chain(in_gaps).cloned());

        let [early, withheld, notices] = [zarr::early_notice, zarr::withheld, zarr::notices]
            .map(|interim| if is_alike { interim(&old, &metadata) } else { Metadata::new() });
        // An installer knows a step by its bytes.
        let interim =
            Metadata::from_iter(notices.into_iter().filter(|it| !early.contains_key(&it.0)).chain(withheld.clone()));
        let sources = [&early, &interim, &metadata].map(|files| (nonce(), files));
        let stage = |&(source, suffix, content): &(&String, &String, &Bytes)| {
            let (part, content) =
                (suffixed(&self.layout.staged(draft, source), suffix), self.sign(draft, content.clone()));
            let takes_a_free_name = !found.contains_key(suffix) || remove_first.contains(suffix);
            self.stage(draft, &part, (&mut &*content, content.len() as u64), takes_a_free_name)?;
            Ok((source.clone(), suffix.clone(), content.len() as u64))
        };
        let all = sources.iter().flat_map(|(source, files)| files.iter().map(move |it| (source, it.0, it.1)));
        let staged = each(self.width(), all, stage)?;
        let [early, interim, last] = sources.map(|(source, _)| source);
        let step = |source: &String, is_meant: &dyn Fn(&str) -> bool| {
            let own = staged.iter().filter(|it| it.0 == *source && is_meant(&it.1));
            Step { source: source.clone(), parts: own.map(|it| (it.1.clone(), it.2)).collect(), ..Step::default() }
        };
        let mut steps = vec![step(&early, &|_| true), parts, step(&interim, &|_| true)];
        steps.extend(zarr::RANKS.map(|rank| Step {
            follows_removals: true,
            ..step(&last, &|suffix| zarr::rank(suffix) == rank && !withheld.contains_key(suffix))
        }));
        steps.push(step(&last, &|suffix| withheld.contains_key(suffix)));
        steps.retain(|step| !step.parts.is_empty());
        let unread = files::essential(&replaced).map(|(suffix, _)| suffix);
        let unread = Vec::from_iter(unread.filter(|&suffix| !strays.contains(suffix) && zarr::is_unread(suffix, &old)));
        let if_earlier = |&suffix: &&String| {
            Ok(self.signer(draft.claim.log, suffix)?.filter(|&it| it < draft.claim.number).map(|_| suffix.clone()))
        };
        strays.extend(each(self.width(), unread, if_earlier)?.into_iter().flatten());
        Ok(Plan { replaced, strays, remove_first, steps, placed: in_use, ..Plan::default() })
    }
}
