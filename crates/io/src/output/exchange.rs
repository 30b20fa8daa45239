//! Replaces only what has been seen at an output, and nothing that has come since.
//!
//! No rename names the file that it replaces. But one can be told to replace nothing, and one can exchange two names, so
//! that what came out can be looked at and put back.
//!
//! The writer may stop before it has looked. So it first leaves a note of what may go, and whoever clears up after it
//! [keeps](keep_if_unchecked) anything else.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use super::leftovers::{DOOMED, with_suffix};
use super::staged::sync_folder_of;
use crate::access::{look_at_name, to_write, unless_absent};

/// What the name of a note adds to the name that is being exchanged.
const NOTE: &str = "-exchange";

/// That of a file which is being replaced, in its replacer's folder.
const SECOND_NAME: &str = ".seamline-replaced";

/// A group holds arrays, and an array holds chunks.
const ZARR_DEPTH: usize = 2;

/// What had a name at some moment: nothing, or a file of this length and time of modification. A rename keeps both.
/// A folder has a hash of what is in it for its length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen(Option<(u64, SystemTime)>);

impl Seen {
    /// What has this name now. A link is not followed.
    pub fn at(path: &Path) -> io::Result<Seen> {
        Seen::to_depth(path, ZARR_DEPTH)
    }

    fn to_depth(path: &Path, depth: usize) -> io::Result<Seen> {
        let Some(found) = look_at_name(path)? else { return Ok(Seen(None)) };
        let length = if found.is_dir() && depth > 0 { hash_of_folder(path, depth)? } else { found.len() };
        Ok(Seen(Some((length, found.modified().expect("Unix tells that")))))
    }

    fn is_at(self, path: &Path) -> bool {
        Seen::at(path).is_ok_and(|now| now == self)
    }

    fn line_in_note(self) -> String {
        let since_1970 = |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
        self.0.map_or("nothing".into(), |(length, time)| format!("{length} {}", since_1970(time)))
    }

    /// Puts a file in the place of the output at which this was seen, in one step and durably, unless something else is
    /// there by now. The file must lie in a folder of its writer's own, since the old one passes through its name.
    pub fn replace(self, file: &Path, output: &Path) -> io::Result<()> {
        let new = to_write(file)?;
        let old = to_write(output)?;
        // A plain rename would not replace a folder either.
        if !self.is_at(&old) || look_at_name(&*old)?.is_some_and(|found| found.is_dir()) {
            return Err(written_meanwhile());
        }
        let replaced = match self.0 {
            None => rename_to_free_name(&new, &old),
            Some(_) => exchange_if(&new, &old, self, |found| self.is_at(found)),
        };
        match replaced {
            Err(error) if error.kind() == ErrorKind::Unsupported && self.is_at(&old) => {
                self.replace_without_exchange(&new, &old, || fs::rename(&*new, &*old))?;
            }
            Err(error) if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::AlreadyExists) => {
                return Err(written_meanwhile());
            }
            replaced => replaced?,
        }
        sync_folder_of(&old)?;
        // It costs only room.
        let _ = fs::remove_file(&*new);
        Ok(())
    }

    /// The nearest that NFS comes to an exchange. The old file has a second name while the `rename` replaces it, so what is
    /// written into it until then is found, and put back. Another file that is moved over it in that instant is lost.
    fn replace_without_exchange(
        self,
        new: &Path,
        old: &Path,
        rename: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let second_name = new.with_file_name(SECOND_NAME);
        if fs::hard_link(old, &second_name).is_err() {
            return if self.is_at(old) { rename() } else { Err(written_meanwhile()) };
        }
        let own = Seen::at(new)?;
        let renamed = if self.is_at(&second_name) && self.is_at(old) { rename() } else { Err(written_meanwhile()) };
        // To open it makes an NFS client ask the server.
        let was_written = renamed.is_ok() && File::open(&second_name).is_ok() && !self.is_at(&second_name);
        // If the output has been written once more, that is the file which its writer wants there.
        if was_written && own.is_at(old) && fs::rename(&second_name, old).is_ok() {
            sync_folder_of(old)?;
            return Err(written_meanwhile());
        }
        let _ = fs::remove_file(&second_name);
        renamed
    }
}

/// It does not depend on the order in which the folder is listed.
fn hash_of_folder(folder: &Path, depth: usize) -> io::Result<u64> {
    let mut sum = 0;
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        crate::pulse::beat();
        let entry = entry?;
        let line = Seen::to_depth(&entry.path(), depth - 1)?.line_in_note();
        let hash = blake3::hash(&[entry.file_name().as_bytes(), b"/", line.as_bytes()].concat());
        sum ^= u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    }
    Ok(sum)
}

/// It may leave the file its old name too. A file system that has no way to do it gives `Unsupported`.
fn rename_to_free_name(file: &Path, name: &Path) -> io::Result<()> {
    let is_final = |error: &io::Error| matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound);
    match renameat_with(CWD, file, CWD, name, RenameFlags::NOREPLACE).map_err(io::Error::from) {
        Err(error) if !is_final(&error) => {}
        renamed => return renamed,
    }
    fs::hard_link(file, name).map_err(|error| if is_final(&error) { error } else { ErrorKind::Unsupported.into() })
}

/// Exchanges two names, and undoes that unless what came out of `old` may go. That is known of what was `checked` there.
/// A file system that cannot exchange them gives `Unsupported`.
pub(super) fn exchange_if(new: &Path, old: &Path, checked: Seen, may_go: impl Fn(&Path) -> bool) -> io::Result<()> {
    let exchange = || renameat_with(CWD, new, CWD, old, RenameFlags::EXCHANGE);
    let own = Seen::at(new)?;
    let note = note_for(new);
    let remove_note = || drop(fs::remove_file(&note));
    write_note(&note, [own, checked]).inspect_err(|_| remove_note())?;
    if let Err(error) = exchange() {
        remove_note();
        return Err(if error == Errno::NOENT { ErrorKind::NotFound } else { ErrorKind::Unsupported }.into());
    }
    if may_go(new) && look_at_name(new)?.is_some() {
        remove_note();
        return Ok(());
    }
    match exchange() {
        // A later writer has taken it away, and needs the note. The exchange stands.
        Err(Errno::NOENT) if old.exists() => return Ok(()),
        Err(_) => fs::rename(new, old)?,
        // The output has been written once more, and that is the file which its writer wants there.
        Ok(()) if new.is_file() && !own.is_at(new) => exchange()?,
        Ok(()) => {}
    }
    sync_folder_of(old)?;
    remove_note();
    Err(written_meanwhile())
}

/// It keeps its name when what it describes is doomed.
pub(super) fn note_for(exchanged: &Path) -> PathBuf {
    let mut name = exchanged.as_os_str().as_bytes();
    while let Some(shorter) = name.strip_suffix(DOOMED.as_bytes()) {
        name = shorter;
    }
    with_suffix(OsStr::from_bytes(name).as_ref(), NOTE)
}

pub(super) fn is_note(path: &Path) -> bool {
    path.as_os_str().as_bytes().ends_with(NOTE.as_bytes())
}

fn write_note(note: &Path, may_go: [Seen; 2]) -> io::Result<()> {
    let [own, checked] = may_go.map(Seen::line_in_note);
    let mut file = File::create_new(note)?;
    file.write_all(format!("{own}\n{checked}\n").as_bytes())?;
    file.sync_all()?;
    sync_folder_of(note)
}

/// Comes before the removal of what a writer may have exchanged with an output, and no longer can. If that is neither the
/// writer's own nor what it had checked, it becomes `OUT.kept-NUMBER`.
///
/// It is not put back, since the writer's result is whole, and may have been confirmed by now.
pub(super) fn keep_if_unchecked(doomed: &Path, output: &Path) -> io::Result<()> {
    let pinned = to_write(doomed)?;
    let note = note_for(&pinned);
    if !look_at_name(&note)?.is_some_and(|found| found.is_file()) {
        return Ok(());
    }
    let text = match fs::read_to_string(&note) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        text => text?,
    };
    let line = Seen::at(&pinned)?.line_in_note();
    // Another writer may have taken it meanwhile, and then needs the note.
    let Some(found) = look_at_name(&*pinned)? else { return Ok(()) };
    // The exchange comes only after the whole note.
    if text.matches('\n').count() == 2 && text.lines().all(|may_go| may_go != line) {
        let kept = to_write(with_suffix(output, &format!(".kept-{}", found.ino())))?;
        fs::rename(&*pinned, &*kept)?;
        sync_folder_of(&kept)?;
    }
    let _ = fs::remove_file(note);
    Ok(())
}

pub(super) fn written_meanwhile() -> io::Error {
    io::Error::other("it has just been written by something else")
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;
    use std::time::Duration;

    use super::*;
    use crate::leftovers::{Leftovers, PASSING, hidden_beside};

    /// S33.
    #[test]
    fn a_file_that_comes_just_before_the_last_call_stays() {
        let folder = tempfile::tempdir().unwrap();
        let [new, old] = ["new", "old"].map(|name| folder.path().join(name));
        fs::write(&new, "new").unwrap();
        fs::write(&old, "old").unwrap();
        let seen = Seen::at(&old).unwrap();
        fs::write(&old, "by hand").unwrap();
        assert!(rename_to_free_name(&new, &old).is_err());
        assert!(exchange_if(&new, &old, seen, |found| seen.is_at(found)).is_err());
        assert_eq!(fs::read(&old).unwrap(), b"by hand");

        let overwrite = |_: &Path| fs::write(&old, "by hand again").is_err();
        if exchange_if(&new, &old, seen, overwrite).unwrap_err().kind() != ErrorKind::Unsupported {
            assert_eq!(fs::read(&old).unwrap(), b"by hand again");
        }

        fs::write(&new, "new").unwrap();
        Seen::at(&old).unwrap().replace(&new, &old).unwrap();
        assert!(fs::read(&old).unwrap() == b"new" && !new.exists());
    }

    /// S33.
    #[test]
    fn so_does_what_is_written_into_a_file_that_cannot_be_exchanged() {
        let folder = tempfile::tempdir().unwrap();
        let [new, old] = ["new", "old"].map(|name| folder.path().join(name));
        for is_written in [true, false] {
            fs::write(&new, "new").unwrap();
            fs::write(&old, "old").unwrap();
            let rename = || {
                if is_written {
                    fs::write(&old, "by hand")?;
                }
                fs::rename(&new, &old)
            };
            let replaced = Seen::at(&old).unwrap().replace_without_exchange(&new, &old, rename);
            assert_eq!(fs::read_to_string(&old).unwrap(), if is_written { "by hand" } else { "new" });
            assert_eq!((replaced.is_err(), folder.path().read_dir().unwrap().count()), (is_written, 1));
        }
    }

    /// S38. The writer stops at its look at what came out of the exchange, and the next one clears up.
    #[test]
    fn what_a_stopped_writer_has_taken_unchecked_is_kept() {
        for (is_folder, is_by_hand) in [(false, true), (false, false), (true, true), (true, false)] {
            let top = tempfile::tempdir().unwrap();
            let old = top.path().join("out");
            let hidden = hidden_beside(&old, "1");
            let new = if is_folder { hidden.clone() } else { hidden.join(PASSING) };
            let file_of = |name: &Path| if is_folder { name.join("file") } else { name.into() };
            let write = |name: &Path, content: &str, seconds| {
                fs::create_dir_all(file_of(name).parent().unwrap()).unwrap();
                fs::write(file_of(name), content).unwrap();
                File::open(name).unwrap().set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
            };
            write(&new, "new", 1);
            write(&old, "old", 2);
            let checked = Seen::at(&old).unwrap();
            if is_by_hand {
                write(&old, "by hand", 3);
            }
            if let Ok(outcome) = catch_unwind(|| exchange_if(&new, &old, checked, |_| panic!("stopped"))) {
                return assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Unsupported);
            }
            Leftovers::find(&old, "").unwrap().remove().unwrap();
            let mut left: Vec<_> = top.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
            left.sort();
            let contents: Vec<_> = left.iter().map(|name| fs::read_to_string(file_of(name)).unwrap()).collect();
            assert_eq!(contents, if is_by_hand { &["new", "by hand"][..] } else { &["new"] });
        }
    }

    /// Makes two groups, lets `meanwhile` change the one at the output after it was checked, and stops the writer just after
    /// the exchange. Gives the output and the hidden folder, unless the file system cannot exchange two names.
    fn stopped_after_exchange(top: &Path, meanwhile: impl FnOnce(&Path)) -> Option<[PathBuf; 2]> {
        let old = top.join("out.zarr");
        let new = hidden_beside(&old, "1");
        for group in [&old, &new] {
            fs::create_dir_all(group.join("labels")).unwrap();
            fs::write(group.join(".zattrs"), "{}").unwrap();
            fs::write(group.join("labels/0.0"), "chunk").unwrap();
        }
        let checked = Seen::at(&old).unwrap();
        meanwhile(&old);
        catch_unwind(|| exchange_if(&new, &old, checked, |_| panic!("stopped"))).is_err().then_some([old, new])
    }

    fn is_kept(top: &Path, file: &str) -> bool {
        let has_it = |group: PathBuf| fs::read(group.join(file)).is_ok_and(|content| content == b"by hand");
        let mut names = top.read_dir().unwrap().map(|entry| entry.unwrap().path());
        names.any(|name| name.to_string_lossy().contains("out.zarr.kept-") && has_it(name))
    }

    /// S39.
    #[test]
    fn so_is_a_zarr_that_has_changed_below_its_top_folder() {
        for file in [".zattrs", "labels/0.0", "labels/0.1"] {
            let top = tempfile::tempdir().unwrap();
            let edit = |old: &Path| fs::write(old.join(file), "by hand").unwrap();
            let Some([old, _]) = stopped_after_exchange(top.path(), edit) else { return };
            Leftovers::find(&old, "").unwrap().remove().unwrap();
            assert!(is_kept(top.path(), file), "{file}");
        }
    }

    /// S40. Two writers clear up at once, and the one that gets the folder stops too.
    #[test]
    fn a_note_stays_for_whoever_has_taken_its_folder() {
        let top = tempfile::tempdir().unwrap();
        let add = |old: &Path| fs::write(old.join("mine"), "by hand").unwrap();
        let Some([old, hidden]) = stopped_after_exchange(top.path(), add) else { return };
        let found_by_second = Leftovers::find(&old, "").unwrap();
        fs::rename(&hidden, with_suffix(&hidden, DOOMED)).unwrap();
        found_by_second.remove().unwrap();
        Leftovers::find(&old, "").unwrap().remove().unwrap();
        assert!(is_kept(top.path(), "mine"));
        assert_eq!(top.path().read_dir().unwrap().count(), 2);
    }

    /// S38.
    #[test]
    fn a_file_never_replaces_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let [new, old] = ["new", "old"].map(|name| folder.path().join(name));
        fs::write(&new, "new").unwrap();
        fs::create_dir(&old).unwrap();
        assert!(Seen::at(&old).unwrap().replace(&new, &old).is_err() && old.is_dir());
    }
}
