//! Tells a published map from one that somebody has corrected by hand.
//!
//! A `.zarr` or a `.vrt` is known by its index, which is written last. To edit a chunk or a piece leaves that as it was,
//! and no time says who wrote a part: tools keep times, clocks step, and a writer of ours may wake late. So the content
//! decides. A chunk has a checksum that covers its name and its attempt. A piece has a checksum of its own, and the index
//! has a digest of all those. Any other file in the map is somebody's, unless it is a viewer's or a writer's by its name.
//!
//! To read a whole map takes long. So the index also has a [seal](seal_of), and while that holds no part need be read.

use std::io::{self, ErrorKind};
use std::path::Path;

use seamline_io::access;
use seamline_model::InputError;
use seamline_store::{DatedFile, Object, Place, Stamp};

use super::vrt_meaning::Meaning;
use super::zarr::{self, VARIABLES};
use super::{vrt, zarr_in_store};
use crate::published::{Proof, main_file, stamp_of_file};
use crate::verdicts;

/// How often a map is looked at, if it is replaced or written to each time.
const LOOKS_MAX: usize = 4;

/// A number that changes whenever the file or the map of this name is replaced or edited, or `None` if there is none.
pub fn stamp_of(output: &Path) -> Result<Option<u64>, InputError> {
    let mut looks_left = LOOKS_MAX;
    loop {
        looks_left -= 1;
        let Some(main) = main_file(output)? else { return Ok(None) };
        let stamp = access::inspect_output(|| stamp_of_map(&main));
        let is_replaced = || Ok(main_file(output)?.is_none_or(|now| now.dated_stamp() != main.dated_stamp()));
        match stamp {
            Err(InputError::Changed(_)) if looks_left > 0 => {}
            Err(_) if looks_left > 0 && is_replaced()? => {}
            stamp => return Ok(Some(stamp?.into())),
        }
    }
}

fn stamp_of_map(main: &Object) -> Result<Stamp, InputError> {
    let (own, correction) = match Meaning::of_index(main)? {
        Some(meaning) => (meaning.stamp, in_pieces(main, &meaning)),
        None if main.place.file_name() == ".zmetadata" => (stamp_of_file(main)?, in_chunks(main)),
        None => (stamp_of_file(main)?, Ok(None)),
    };
    let correction = match correction {
        // What cannot be listed is not known to be as it was published.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Some(Stamp::of(&"unknown")),
        found => found.map_err(|why| why.downcast().unwrap_or_else(|why| main.place.unreadable(why)))?,
    };
    Ok(correction.map_or(own, |correction| Stamp::of(&(own, correction))))
}

/// What a listing says of a map's parts, in the order of their names. Nobody can write, replace, add or remove one without
/// changing that. A `chmod` or a backup by hard link changes it too, so it only says when to read them.
pub(super) fn seal_of(parts: &[DatedFile]) -> u64 {
    Stamp::of(&parts.iter().map(|part| (&part.name, part.status)).collect::<Vec<_>>()).into()
}

/// A stamp of the corrections to a group, if there are any.
pub(super) fn in_group(group: &Place) -> io::Result<Option<Stamp>> {
    access::inspect_output(|| match group.join(".zmetadata").open().map_err(io::Error::other)? {
        Some(index) => in_chunks(&index),
        None => Ok(None),
    })
}

fn in_chunks(index: &Object) -> io::Result<Option<Stamp>> {
    let group = index.place.parent();
    let published = zarr::Published::read(&group)?;
    let metadata = &published.metadata;
    let array = VARIABLES.into_iter().find_map(|name| Some((name, metadata.get(&format!("{name}/.zarray"))?)));
    let (Some((array, layout)), Some(author)) = (array, published.author) else { return Ok(None) };
    let (chunks, others) = zarr::chunks_and_others(&group, metadata, array)?;

    let mut foreign = Vec::new();
    let mut missing: Vec<String> = metadata.keys().cloned().chain(zarr::coordinate_chunks(metadata)).collect();
    for file in others.iter().filter(|file| file.name != ".zmetadata" && !is_incidental(file)) {
        let is_expected = missing.contains(&file.name);
        missing.retain(|name| *name != file.name);
        let is_ours = match file.name.as_str() {
            _ if !file.is_plain => false,
            name if is_expected && published.has_as_it_is(&group, name)? => true,
            name => matches!(group, Place::Url(_)) && zarr_in_store::is_of_another_attempt(&group, &published, name)?,
        };
        if !is_ours {
            foreign.push((&file.name, file.status));
        }
    }
    let expected = (0..).map_while(|axis| zarr_in_store::chunks_along(layout, axis)).fold(1, u64::saturating_mul);
    let is_ours = |name: &str, chunk: &Object| zarr::is_chunk_of(author, name, chunk);
    let is_as_published = foreign.is_empty()
        && missing.is_empty()
        && chunks.len() as u64 == expected
        && are_all_ours(index, &group, &chunks, published.seal, is_ours)?;
    Ok((!is_as_published).then(|| Stamp::of(&(seal_of(&chunks), foreign, missing))))
}

fn in_pieces(index: &Object, meaning: &Meaning) -> io::Result<Option<Stamp>> {
    let Some(author) = vrt::named_by(&index.place)? else { return Ok(None) };
    let folder = vrt::folder(&index.place, author);
    let pieces = pieces_in(&folder)?;
    let is_sealed = meaning.seal == Some(seal_of(&pieces));
    let is_as_published = pieces.iter().all(|piece| piece.is_plain)
        && (is_sealed && doubtful(index, &pieces).next().is_none()
            || meaning.checksums == Some(digest_of_checksums(&folder, &pieces)?))
        && are_all_ours(index, &folder, &pieces, meaning.seal, |_, piece| vrt::has_its_checksum(piece))?;
    Ok((!is_as_published).then(|| Stamp::of(&seal_of(&pieces))))
}

/// All files in an attempt's folder that somebody could miss.
pub(super) fn pieces_in(folder: &Place) -> io::Result<Vec<DatedFile>> {
    let mut pieces = folder.dated_files()?;
    pieces.retain(|piece| !is_incidental(piece));
    Ok(pieces)
}

/// Says which piece has which name, given that each has its checksum.
pub(super) fn digest_of_checksums(folder: &Place, pieces: &[DatedFile]) -> io::Result<u64> {
    let checksums = folder.tails(pieces, size_of::<Proof>() as u64)?;
    let named: Vec<_> = pieces.iter().zip(&checksums).map(|(piece, checksum)| (&piece.name, &checksum[..])).collect();
    Ok(Stamp::of(&named).into())
}

/// Whether a file is one that our writers, NFS or a viewer leave behind. Sidecars go with their map, as those of a `.tif` do.
fn is_incidental(file: &DatedFile) -> bool {
    const BEGINNINGS: [&str; 4] = ["unfinished-", ".seamline-", ".nfs", "._"];
    const WHOLE: [&str; 3] = [super::attempt::MARKER, ".DS_Store", "Thumbs.db"];
    let is_incidental = |name: &str| {
        BEGINNINGS.iter().any(|it| name.starts_with(it)) || WHOLE.contains(&name) || name.ends_with(".aux.xml")
    };
    file.name.split('/').any(is_incidental)
}

/// A disk's clock moves in steps, so these could have been written again since they were sealed, with no other time.
fn doubtful<'a>(index: &Object, parts: &'a [DatedFile]) -> impl Iterator<Item = &'a DatedFile> {
    let sealed = index.near().map(|_| index.written());
    parts.iter().filter(move |part| sealed.is_some_and(|sealed| part.touched >= sealed))
}

/// Reads the parts for which the seal does not vouch.
fn are_all_ours(
    index: &Object,
    folder: &Place,
    parts: &[DatedFile],
    seal: Option<u64>,
    is_ours: impl Fn(&str, &Object) -> Result<bool, InputError>,
) -> io::Result<bool> {
    let now = seal_of(parts);
    let mut unread: Vec<_> = if seal == Some(now) { doubtful(index, parts).collect() } else { parts.iter().collect() };
    // An edit is most likely among the latest.
    unread.sort_by_key(|part| std::cmp::Reverse(part.touched));
    let Some(latest) = unread.first() else { return Ok(true) };
    let read = || {
        for part in &unread {
            let file = if part.is_plain { folder.join(&part.name).open()? } else { None };
            if !file.map_or(Ok(false), |file| is_ours(&part.name, &file))? {
                return Ok(false);
            }
        }
        Ok::<_, InputError>(true)
    };
    let question = Stamp::of(&(index.dated_stamp(), now));
    let verdict = verdicts::remembered(question, latest.touched, || read().map(u64::from));
    Ok(verdict.map_err(io::Error::other)? != 0)
}
