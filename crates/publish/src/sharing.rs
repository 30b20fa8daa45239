//! Lets the versions of a `.vrt` share their unchanged pieces, without an edit of one reaching another.
//!
//! Any program may edit a piece in place, and nothing can bring back the only copy of a file. So a piece is shared only if
//! it has an *original*: a second copy beside the log, which no index names.
//!
//! 1. A version takes over a folder of originals only with its pieces, and only while those are as they were written.
//! 2. So if a later version has those originals, any edit of a piece that it shows has come since, and is that version's. A
//!    restore of the earlier one makes such pieces anew from the originals, as it does those that are lost.
//! 3. A folder with an edit is never deleted, as no edited version is.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use seamline_io::OutputError;
use seamline_store::Place;

use crate::draft::{Contents, Draft, Part};
use crate::files::{self, Files};
use crate::log::Log;
use crate::parent::{FILES_AT_ONCE, Parent};
use crate::state::{Area, DraftId, Folder, Version};
use crate::storage::{Detail, each};

/// A piece may be large, and passes through in parts.
const PIECES_AT_ONCE: usize = 16;

/// So many folders are listed one by one. A store lists so many objects in a request.
const FEW_FOLDERS: usize = 4;
const PAGE: usize = 1000;

/// A piece's name, the file that has its bytes, and their number.
type Source = (String, Place, u64);

/// What a restore can use of a version's folders.
pub(crate) struct Salvage {
    pub shared: Vec<Folder>,
    /// The drafts whose pieces cannot be shared, since some are lost, or may have been edited as those of a later version.
    pub spoilt: Vec<DraftId>,
}

impl Folder {
    /// Whether these files, with their tags, are those that were written.
    pub(crate) fn is_intact(&self, found: &Files) -> bool {
        files::stamps(found).map == self.stamp
    }
}

impl Log {
    /// The files of each of some folders. Every update adds one, so in a store many are listed together with their whole area.
    pub(crate) fn list(&self, folders: &[&Folder], detail: Detail) -> io::Result<Vec<Files>> {
        let Log { storage, layout, .. } = self;
        let is_crowded = |area: Area| {
            let own = || folders.iter().filter(|folder| folder.area == area);
            let pages = own().map(|folder| folder.parts).sum::<usize>() / PAGE;
            matches!(layout.out, Place::Url(_)) && own().count() > FEW_FOLDERS + pages
        };
        let crowded = Vec::from_iter(layout.areas().iter().copied().filter(|&area| is_crowded(area)));
        let source = |folder: &Folder| (folder.area, Some(folder.draft).filter(|_| !crowded.contains(&folder.area)));
        let sources = BTreeSet::from_iter(folders.iter().map(|folder| source(folder)));
        let list = |&&(area, draft): &&(Area, Option<DraftId>)| {
            storage.files(&draft.map_or_else(|| layout.area(area), |draft| layout.folder(area, draft)), detail)
        };
        let mut found = HashMap::<(Area, DraftId), Files>::new();
        for (&(area, draft), files) in sources.iter().zip(each(storage.width(), &sources, list)?) {
            if let Some(draft) = draft {
                found.insert((area, draft), files);
                continue;
            }
            for (path, file) in files {
                let Some((folder, name)) = path[1..].split_once('/') else { continue };
                let Some(draft) = DraftId::parse(folder) else { continue };
                found.entry((area, draft)).or_default().insert(format!("/{name}"), file);
            }
        }
        Ok(folders.iter().map(|folder| found.remove(&(folder.area, folder.draft)).unwrap_or_default()).collect())
    }

    /// Sorts the folders of a kept version by rules 1 and 2.
    pub(crate) fn salvage(&self, version: &Version) -> io::Result<Salvage> {
        let has_originals = |it: &&Folder| it.area == Area::Pieces && version.has_folder(Area::Originals, it.draft);
        let pieces = Vec::from_iter(version.folders.iter().filter(has_originals));
        let listed = pieces.iter().zip(self.list(&pieces, Detail::Tags)?);
        let edited = Vec::from_iter(listed.filter(|(folder, found)| !folder.is_intact(found)));
        let short = edited.iter().filter(|(folder, found)| files::essential(found).count() < folder.parts);
        let short = Vec::from_iter(short.map(|(folder, _)| folder.draft));
        let edited = Vec::from_iter(edited.iter().map(|(folder, _)| folder.draft));
        let mut others = Vec::from_iter(self.tail.spares().map(|it| it.1).chain(&self.tail.current).cloned());
        for commit in self.tail.retained.iter().filter_map(|(_, commit)| commit.filter(|_| !edited.is_empty())) {
            others.extend(self.record(commit)?.and_then(|record| record.state.current));
        }
        let is_handed_on = |&draft: &DraftId| {
            others.iter().any(|other| other.number > version.number && other.has_folder(Area::Originals, draft))
        };
        let spoilt =
            Vec::from_iter(edited.iter().copied().filter(|draft| short.contains(draft) || is_handed_on(draft)));
        let is_usable = |folder: &&Folder| match folder.area {
            Area::Pieces => !spoilt.contains(&folder.draft),
            Area::Originals => !edited.contains(&folder.draft),
            Area::Extras => true,
        };
        Ok(Salvage { shared: version.folders.iter().filter(is_usable).cloned().collect(), spoilt })
    }

    fn hash_of(&self, (_, file, size): &Source) -> io::Result<blake3::Hash> {
        Ok(blake3::Hasher::new().update_reader(self.storage.open(file, *size)?)?.finalize())
    }
}

impl Parent {
    /// Adds some of its pieces to the contents of its successor. The caller must find it [as written](Parent::is_as_written).
    ///
    /// They are shared if the successor `keeps_originals`, unless they have none or most of their folder is outdated. For each
    /// of those it gives the path of its folder from the index. The others are copied.
    pub fn pass_on_pieces(
        &self,
        names: impl Iterator<Item = String>,
        keeps_originals: bool,
        draft: &Draft,
        contents: &mut Contents,
    ) -> Result<BTreeMap<String, String>, OutputError> {
        let Parent { log, version, parts, .. } = self;
        let mut by_folder = BTreeMap::<usize, Vec<(String, u64)>>::new();
        for name in names {
            let &(folder, size) = parts[Area::Pieces as usize].get(&name).expect("it is one of the parent's pieces");
            by_folder.entry(folder).or_default().push((name, size));
        }
        let (mut shared, mut copied) = (BTreeMap::new(), Vec::new());
        for (folder, pieces) in by_folder.into_iter().map(|(number, pieces)| (&version.folders[number], pieces)) {
            let originals = version.folders.iter().find(|it| it.area == Area::Originals && it.draft == folder.draft);
            if let Some(originals) = originals.filter(|_| keeps_originals && 2 * pieces.len() >= folder.parts) {
                contents.shared.extend([folder.clone(), originals.clone()]);
                let path = log.layout.path_of_pieces(folder.draft);
                shared.extend(pieces.into_iter().map(|(name, _)| (name, path.clone())));
            } else {
                let place = log.place_of(folder);
                copied.extend(pieces.into_iter().map(|(name, size)| (name.clone(), place.join(&name), size)));
            }
        }
        contents.parts.extend(draft.copy_pieces(&copied, keeps_originals)?);
        Ok(shared)
    }
}

impl Draft {
    /// Writes a copy of the kept index of a version, in which its own pieces take the place of those of some drafts. It makes
    /// them from their originals, but for those with an edit that is this version's. It says whether there are any such.
    pub(crate) fn rebuild(
        &self,
        index: &Place,
        version: &Version,
        spoilt: &[DraftId],
    ) -> Result<(Vec<Part>, bool), OutputError> {
        let (Log { storage, layout, .. }, failed) = (&self.log, |cause| self.log.failed(cause));
        let text = storage.read(index).map_err(failed)?.and_then(|text| String::from_utf8(text.into()).ok());
        let mut text = text.ok_or_else(|| self.log.unusable(format_args!("{index} is no index of pieces")))?;
        let (mut sources, mut has_edits, heirs) = (Vec::new(), false, self.log.heirs().map_err(failed)?);
        for &draft in spoilt {
            let [originals, pieces] = [Area::Originals, Area::Pieces].map(|area| {
                let folder = layout.folder(area, draft);
                let found = storage.files(&folder, Detail::Sizes).map_err(failed)?;
                Ok::<_, OutputError>(move |name: &str| {
                    let file = found.get(&format!("/{name}")).filter(|file| file.size > 0)?;
                    Some((name.to_owned(), folder.join(name), file.size))
                })
            });
            let (original, piece, old) = (originals?, pieces?, format!(".pieces/{draft}/"));
            for name in BTreeSet::from_iter(text.split(&old).skip(1).filter_map(|rest| rest.split(['<', '\n']).next()))
            {
                let original =
                    original(name).ok_or_else(|| self.log.lost_pieces(&layout.folder(Area::Pieces, draft)))?;
                let is_its_own = heirs.get(&(draft, name.into())).is_none_or(|&heir| heir <= version.number);
                let differs = |piece: &Source| Ok(self.log.hash_of(piece)? != self.log.hash_of(&original)?);
                match piece(name).filter(|_| is_its_own) {
                    Some(piece) if differs(&piece).map_err(failed)? => {
                        has_edits = true;
                        sources.push(piece);
                    }
                    _ => sources.push(original),
                }
            }
            text = text.replace(&old, &format!(".pieces/{}/", self.ticket().draft));
        }
        let pieces = self.copy_pieces(&sources, true)?;
        self.make_room_for(&Part::File)?;
        self.put(&Part::File, &mut text.as_bytes(), text.len() as u64)?;
        Ok((pieces.into_iter().chain([Part::File]).collect(), has_edits))
    }

    fn copy_pieces(&self, sources: &[Source], with_originals: bool) -> Result<Vec<Part>, OutputError> {
        let (storage, failed) = (&self.log.storage, |cause| self.log.failed(cause));
        let mut copies = Vec::new();
        for area in [Area::Pieces].into_iter().chain(with_originals.then_some(Area::Originals)) {
            let parts = sources.iter().map(|(name, file, size)| (Part::InPlace(area, name.clone()), file, *size));
            parts.clone().take(1).try_for_each(|(part, ..)| self.make_room_for(&part))?;
            copies.extend(parts);
        }
        let is_copied = |(part, file, size): &&(Part, &Place, u64)| storage.copy(file, &self.place_of(part), *size);
        let copied = each(storage.width().min(FILES_AT_ONCE), &copies, is_copied).map_err(failed)?;
        let left = copies.iter().zip(copied).filter(|(_, is_copied)| !is_copied).map(|(copy, _)| copy);
        let relay =
            |(part, file, size): &&(Part, &Place, u64)| Ok(self.put(part, &mut storage.open(file, *size)?, *size));
        let relayed = each(storage.width().min(PIECES_AT_ONCE), left, relay).map_err(failed)?;
        relayed.into_iter().collect::<Result<(), _>>()?;
        Ok(copies.into_iter().map(|(part, ..)| part).collect())
    }
}
