//! Stages a version's metadata in a store, and puts the steps of its install in order.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;

use super::{Objects, zarr};
use crate::files::{self, Files, Metadata, SIDECARS};
use crate::layout::suffixed;
use crate::nonce;
use crate::storage::{Plan, Staging, Step, Storage, each};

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
            return Err(io::Error::other(
                "this store cannot safely delete the chunks that the version lacks; remove the map first",
            ));
        }
        let remove_first = Vec::from_iter(found.keys().filter(is_misleading).chain(in_gaps).cloned());

        let notices = if is_alike { zarr::notices(found, &old, &metadata) } else { Metadata::new() };
        let sources = [(nonce(), &notices), (nonce(), &metadata)];
        let stage = |&(source, suffix, content): &(&String, &String, &Bytes)| {
            let (part, content) =
                (suffixed(&self.layout.staged(draft, source), suffix), self.sign(draft, content.clone()));
            let takes_a_free_name = !found.contains_key(suffix) || remove_first.contains(suffix);
            self.stage(draft, &part, (&mut &*content, content.len() as u64), takes_a_free_name)?;
            Ok((source.clone(), suffix.clone(), content.len() as u64))
        };
        let all = sources.iter().flat_map(|(source, files)| files.iter().map(move |it| (source, it.0, it.1)));
        let staged = each(self.width(), all, stage)?;
        let mut steps = vec![parts];
        for (source, _) in sources {
            steps.extend(zarr::RANKS.map(|rank| {
                let own = staged.iter().filter(|it| it.0 == source && zarr::rank(&it.1) == rank);
                let parts = own.map(|(_, suffix, size)| (suffix.clone(), *size)).collect();
                Step {
                    source: source.clone(),
                    parts,
                    renamed: Vec::new(),
                    follows_removals: rank == zarr::Rank::Content,
                }
            }));
        }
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
