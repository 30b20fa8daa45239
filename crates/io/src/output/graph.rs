//! A region graph's labels or marginals as a file, in the format that its ending picks.

use std::io::{self, BufWriter, Write};
use std::path::Path;

use seamline_model::graph::{Header, Variable, decode_labels, decode_marginals};

use super::array::{ArrayFile, Value};
use super::staged::Staged;
use super::{Finished, OutputError};

/// The competition's formats list the variables in order, so they are held until the end: at most this many numbers.
const TEXT_NUMBERS_MAX: u64 = 1 << 28;

/// Takes the outputs of a graph's tiles, in any order.
pub struct GraphFile {
    header: Header,
    written: u64,
    format: Format,
}

enum Format {
    Bytes(ArrayFile<u8>),
    Shorts(ArrayFile<u16>),
    Words(ArrayFile<u32>),
    Marginals(ArrayFile<f32>),
    Map { file: Staged, title: &'static str, labels: Vec<u32> },
    Mar { file: Staged, marginals: Vec<Vec<f32>> },
}

impl GraphFile {
    /// Claims `path` for a labeling: `.npy` of `[variables]`, or `.MAP` or `.MPE` as in the UAI competitions.
    pub fn labels(path: &Path, header: &Header) -> Result<GraphFile, OutputError> {
        let (count, shape) = (header.variables, [header.variables]);
        let text = |title| Ok(Format::Map { file: text(path, count, 4)?, title, labels: vec![0; count as usize] });
        let format = match (ending(path).as_str(), header.label_bytes()) {
            ("npy", 1) => Format::Bytes(ArrayFile::create(path, &shape)?),
            ("npy", 2) => Format::Shorts(ArrayFile::create(path, &shape)?),
            ("npy", _) => Format::Words(ArrayFile::create(path, &shape)?),
            ("map", _) => text("MAP")?,
            ("mpe", _) => text("MPE")?,
            _ => return Err(unknown(path, "labels", ".MAP or .MPE")),
        };
        Ok(GraphFile { header: header.clone(), written: 0, format })
    }

    /// Claims `path` for marginals: `.npy` of `[variables, most labels]`, padded with 0, or `.MAR`.
    pub fn marginals(path: &Path, header: &Header) -> Result<GraphFile, OutputError> {
        let shape = [header.variables, header.labels_max.into()];
        let format = match ending(path).as_str() {
            "npy" => Format::Marginals(ArrayFile::create(path, &shape)?),
            "mar" => {
                let file = text(path, shape[0].saturating_mul(shape[1]), 12)?;
                Format::Mar { file, marginals: vec![Vec::new(); shape[0] as usize] }
            }
            _ => return Err(unknown(path, "marginals", ".MAR")),
        };
        Ok(GraphFile { header: header.clone(), written: 0, format })
    }

    /// Takes one tile's output, with the [variables](seamline_model::graph::Graph::variables) that it is about.
    pub fn write(&mut self, variables: &[Variable], output: &[u8]) -> Result<(), OutputError> {
        self.written += variables.len() as u64;
        let chosen = || decode_labels(&self.header, output).into_iter();
        match &mut self.format {
            Format::Bytes(file) => write_rows(file, variables, 1, output),
            Format::Shorts(file) => write_rows(file, variables, 1, &chosen().map(|l| l as u16).collect::<Vec<_>>()),
            Format::Words(file) => write_rows(file, variables, 1, &chosen().collect::<Vec<_>>()),
            Format::Marginals(file) => {
                let width = self.header.labels_max as usize;
                let padded = |row: Vec<f32>| row.into_iter().chain(std::iter::repeat(0.0)).take(width);
                write_rows(file, variables, width, &rows(variables, output).flat_map(padded).collect::<Vec<_>>())
            }
            Format::Map { labels, .. } => {
                variables.iter().zip(chosen()).for_each(|(variable, label)| labels[variable.number as usize] = label);
                Ok(())
            }
            Format::Mar { marginals, .. } => {
                variables.iter().zip(rows(variables, output)).for_each(|(v, row)| marginals[v.number as usize] = row);
                Ok(())
            }
        }
    }

    /// Completes the file, once every tile has been written exactly once.
    pub fn finish(self) -> Result<Finished, OutputError> {
        assert_eq!(self.written, self.header.variables, "a partial answer must never be published");
        match self.format {
            Format::Bytes(file) => file.finish(),
            Format::Shorts(file) => file.finish(),
            Format::Words(file) => file.finish(),
            Format::Marginals(file) => file.finish(),
            Format::Map { file, title, labels } => print(file, title, &labels, |out, label| write!(out, " {label}")),
            Format::Mar { file, marginals } => print(file, "MAR", &marginals, |out, row| {
                write!(out, " {}", row.len())?;
                row.iter().try_for_each(|probability| write!(out, " {probability:?}"))
            }),
        }
    }
}

fn ending(path: &Path) -> String {
    path.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase()
}

fn unknown(path: &Path, what: &str, text_endings: &str) -> OutputError {
    let fix = format!("end it in .npy, or in {text_endings} for the format of the UAI competitions");
    OutputError::Unusable(format!("{} has no known format for a region graph's {what}; {fix}", path.display()))
}

fn text(path: &Path, numbers: u64, bytes_each: u64) -> Result<Staged, OutputError> {
    if numbers > TEXT_NUMBERS_MAX {
        let path = path.display();
        return Err(OutputError::Unusable(format!("{path} would be a text of {numbers} numbers; end it in .npy")));
    }
    Staged::create(path, numbers * bytes_each)
}

/// Each variable's marginal.
fn rows<'a>(variables: &'a [Variable], output: &[u8]) -> impl Iterator<Item = Vec<f32>> + 'a {
    let mut probabilities = decode_marginals(output).into_iter();
    variables.iter().map(move |variable| probabilities.by_ref().take(variable.labels as usize).collect())
}

/// Writes `width` values for each variable, with one write for each run of consecutive numbers.
fn write_rows<T: Value>(
    file: &ArrayFile<T>,
    variables: &[Variable],
    width: usize,
    mut values: &[T],
) -> Result<(), OutputError> {
    assert_eq!(values.len(), variables.len() * width, "a row for each variable");
    variables.chunk_by(|a, b| a.number + 1 == b.number).try_for_each(|run| {
        file.write_at(run[0].number * width as u64, values.split_off(..run.len() * width).unwrap_or_default())
    })
}

/// The title on one line; on the next the number of variables, and what `each` says of them.
fn print<T>(
    file: Staged,
    title: &str,
    variables: &[T],
    each: impl Fn(&mut dyn Write, &T) -> io::Result<()>,
) -> Result<Finished, OutputError> {
    file.write(|file| {
        let mut out = BufWriter::new(file);
        write!(out, "{title}\n{}", variables.len())?;
        variables.iter().try_for_each(|variable| each(&mut out, variable))?;
        writeln!(out).and_then(|()| out.flush())
    })?;
    file.finish()
}
