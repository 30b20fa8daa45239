//! Finds the `.vrt` files that show an output's pieces. A copy of an index finds them only from OUT's own folder.

use std::collections::BTreeSet;
use std::io;

use seamline_store::Place;

use crate::files;
use crate::layout::Layout;
use crate::log::Log;
use crate::state::DraftId;
use crate::storage::each;

/// A file with one of these in its name may be a copy of an index.
const IN_NAMES_OF_COPIES: [&str; 6] = [".vrt", ".bak", ".backup", ".old", ".orig", ".copy"];

impl Log {
    /// The drafts whose pieces are shown by OUT's neighbours, or by those of its own kept versions that are meant.
    pub(crate) fn shown_by_copies(&self, is_meant: impl Fn(&String) -> bool + Sync) -> io::Result<BTreeSet<DraftId>> {
        let Log { storage, layout, .. } = self;
        let parent = layout.out.parent();
        let mut names = storage.entries(&parent)?;
        names.retain(|name| IN_NAMES_OF_COPIES.iter().any(|part| name.to_ascii_lowercase().contains(part)));
        names.retain(|name| {
            *name != layout.out.file_name() && !name.ends_with(".pieces") && !files::is_incidental(name)
        });
        // A copy may itself have been replaced, and be kept.
        let with_its_versions = |copy: &Option<Place>| {
            let other = copy.clone().map_or_else(|| layout.clone(), |out| Layout { out, link: None });
            let versions = storage.entries(&other.all_kept())?.into_iter().filter(|it| copy.is_some() || is_meant(it));
            Ok(Vec::from_iter(versions.map(|version| other.kept(version)).chain(copy.clone())))
        };
        let copies = names.iter().map(|name| Some(parent.join(name))).chain([None]);
        let indexes = each(storage.width(), copies, with_its_versions)?.concat();
        Ok(each(storage.width(), indexes, |index| self.shown_by(index))?.into_iter().flatten().collect())
    }

    /// The drafts whose pieces a file shows, if it is an index.
    pub(crate) fn shown_by(&self, index: &Place) -> io::Result<BTreeSet<DraftId>> {
        if !index.file_name().ends_with(".vrt") && !self.storage.begins_with(index, b'<')? {
            return Ok(BTreeSet::new());
        }
        let text = self.storage.read(index)?.unwrap_or_default();
        let draft = |path: &str| DraftId::parse(path.split('/').next()?);
        Ok(String::from_utf8_lossy(&text).split(".pieces/").skip(1).filter_map(draft).collect())
    }
}
