//! The logs of a series whose dates are not known yet.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use seamline_io::OutputError;
use seamline_publish::Log;

use crate::DATE;

/// Each log that was there for any date of a pattern.
pub(super) struct DatedLogs(BTreeMap<PathBuf, Result<Log, OutputError>>);

impl DatedLogs {
    /// Reads them, if this name has [`DATE`] in it.
    pub fn now(pattern: &Path) -> Option<Result<DatedLogs, OutputError>> {
        DatedLogs::matching(pattern, DATE)
    }

    /// The same with another placeholder.
    pub fn matching(pattern: &Path, placeholder: &str) -> Option<Result<DatedLogs, OutputError>> {
        let pattern = pattern.to_str()?;
        let at = pattern.find(placeholder)?;
        let start = pattern[..at].rfind('/').map_or(0, |slash| slash + 1);
        let part = pattern[start..].split('/').next()?;
        let folder = if start == 0 { "." } else { &pattern[..start - usize::from(start > 1)] };
        let read = |name: &String| {
            let path = PathBuf::from(pattern.replace(placeholder, date_in(name, part, placeholder)?));
            Some((path.clone(), Log::read(&path)))
        };
        let failed = |cause: io::Error| OutputError::Failed { path: pattern.into(), cause };
        Some(Log::names_in(folder).map(|names| DatedLogs(names.iter().filter_map(read).collect())).map_err(failed))
    }

    /// Reads the log of one name.
    pub fn of_one(path: &Path) -> DatedLogs {
        DatedLogs([(path.into(), Log::read(path))].into())
    }

    /// Those that could be read.
    pub fn into_logs(self) -> impl Iterator<Item = Log> {
        self.0.into_values().flatten()
    }

    /// That of one date's map, as it was.
    pub fn take(&mut self, path: &Path) -> Result<Log, OutputError> {
        match self.0.remove(path) {
            Some(Ok(log)) => Ok(log),
            // It had no log, or not even a folder. Whatever it has now is a later writer's.
            None | Some(Err(OutputError::Unusable(_))) => Log::read(path).and_then(|_| Log::unread(path)),
            Some(Err(error)) => Err(error),
        }
    }
}

/// The date for which one part of a pattern gives this name.
fn date_in<'a>(name: &'a str, part: &str, placeholder: &str) -> Option<&'a str> {
    let count = part.matches(placeholder).count();
    let length = name.len().checked_sub(part.len() - count * placeholder.len())? / count;
    let start = part.find(placeholder)?;
    name.get(start..start + length).filter(|date| !date.is_empty() && part.replace(placeholder, date) == name)
}

#[cfg(test)]
mod tests {
    fn date_in<'a>(name: &'a str, part: &str) -> Option<&'a str> {
        super::date_in(name, part, super::DATE)
    }

    #[test]
    fn a_date_is_found_wherever_and_however_often_a_name_has_it() {
        assert_eq!(date_in("2024.tif", "{date}.tif"), Some("2024"));
        assert_eq!(date_in("a-spring-spring.vrt", "a-{date}-{date}.vrt"), Some("spring"));
        assert_eq!(date_in("a-spring-autumn.vrt", "a-{date}-{date}.vrt"), None);
        assert_eq!([date_in("2024.tif.ovr", "{date}.tif"), date_in(".tif", "{date}.tif")], [None, None]);
    }
}
