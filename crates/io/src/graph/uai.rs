//! The text format of the UAI inference competitions.
//!
//! ```text
//! MARKOV or BAYES
//! the number of variables, then each one's number of labels
//! the number of factors, then each one's arity and variables
//! for each factor its number of entries, then its potentials, last variable fastest
//! ```
//!
//! A Bayesian network's conditional tables are factors like any other. Scores are the potentials' natural logs.
//!
//! Factors over the same variables become one region. Apart they would be a cycle, and a tree would not be exact.

use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::path::Path;

use seamline_model::InputError;
use seamline_model::graph::{FORBIDDEN, Piece, Region, Score, Variable};

use super::tokens::Tokens;
use super::{Budget, Whole, fixed};
use crate::access;
use crate::text::decode_lossy;

/// A file's content, with logs for potentials.
struct Network {
    sizes: Vec<u32>,
    scopes: Vec<Vec<u32>>,
    tables: Vec<Vec<f64>>,
    /// If it is a Bayesian network, the labels of each factor's child, which is its last variable.
    child_sizes: Vec<u32>,
}

/// Reads a model and its evidence. It is refused if it would take more than `memory_bytes`, or if it looks like a
/// mistake and is not trusted.
pub fn read_uai(
    model: &Path,
    evidence: Option<&Path>,
    memory_bytes: u64,
    is_trusted: bool,
) -> Result<Whole, InputError> {
    let (name, mut budget) = (model.display().to_string(), Budget::new(memory_bytes));
    let text = read_text(model, &mut budget)?;
    let network = Network::parse(&mut Tokens::new(&name, &decode_lossy(&text)), &mut budget)?;
    if !is_trusted {
        network.check_rows(&name)?;
    }
    let mut observed = vec![None; network.sizes.len()];
    if let Some(path) = evidence {
        let (name, text) = (path.display().to_string(), read_text(path, &mut budget)?);
        let text = decode_lossy(&text);
        if Tokens::new(&name, &text).next().is_some() {
            observe(&mut Tokens::new(&name, &text), &network.sizes, &mut observed)?;
        } else if !is_trusted {
            let fix = "if nothing is observed, write 0 into it or give --trust-input";
            return Err(InputError::Invalid(format!("{name} is empty, as if its writer had failed; {fix}")));
        }
    }
    let fraction_bits = fixed::fraction_bits(network.magnitude()).ok_or_else(|| {
        InputError::Invalid(format!("{name}: the logs of one variable's factors add up to more than 2^32; scale them"))
    })?;
    let fraction_bits = fraction_bits.min(fixed::bits_for_span(network.hard_span()));
    let mut losses = fixed::Losses::default();
    losses.terms = network.tables.len() as u64;
    network.tables.iter().for_each(|table| losses.add_factor(table));
    let rounding = losses.at(fraction_bits);
    Ok(Whole { name, graph: network.into_graph(&observed, fraction_bits), fraction_bits, rounding })
}

fn read_text(path: &Path, budget: &mut Budget) -> Result<Vec<u8>, InputError> {
    let name = path.display();
    let invalid = |error| InputError::Invalid(format!("{name} cannot be read: {error}; check the path"));
    // Look before opening: to open a named pipe would wait for ever.
    let found = access::to_read(path).and_then(|path| path.metadata());
    let found = found.map_err(|error| access::or_refusal(&path.to_string_lossy(), error, invalid))?;
    if !found.is_file() {
        return Err(InputError::Invalid(format!("{name} is not a plain file; give a file in the UAI format")));
    }
    budget.take(found.len().div_ceil(Budget::COPIES as u64), 1, || format!("the text of {name}"))?;
    let mut text = Vec::new();
    access::open(path).and_then(|mut file| file.read_to_end(&mut text)).map_err(invalid)?;
    Ok(text)
}

impl Network {
    fn parse(tokens: &mut Tokens, budget: &mut Budget) -> Result<Network, InputError> {
        let kind = tokens.word("the word MARKOV or BAYES")?;
        if !["MARKOV", "BAYES"].iter().any(|known| kind.eq_ignore_ascii_case(known)) {
            return Err(tokens.invalid(format_args!("a UAI model begins with MARKOV or BAYES, not {}", tokens.shown())));
        }
        let variables = tokens.number("the number of variables")?;
        if !(1..=i32::MAX as u64).contains(&variables) {
            return Err(tokens.invalid(format_args!("the number of variables is {variables}; it must be 1 to 2^31")));
        }
        let sizes = (0..variables).map(|variable| size(tokens, variable, budget)).collect::<Result<Vec<_>, _>>()?;
        let factors = tokens.number("the number of factors")?;
        let mut scopes =
            (0..factors).map(|factor| scope(tokens, factor, &sizes, budget)).collect::<Result<Vec<_>, _>>()?;
        let families = scopes.iter().filter(|_| kind.eq_ignore_ascii_case("BAYES"));
        let child_sizes = families.map(|scope| scope.last().map_or(1, |&child| sizes[child as usize])).collect();
        // No entry depends on a variable with one label. Without those, a scope is at most log2(entries) long.
        scopes.iter_mut().for_each(|scope| scope.retain(|&variable| sizes[variable as usize] > 1));
        let table = |(factor, scope): (u64, &Vec<u32>)| table(tokens, factor, entries(scope, &sizes));
        let tables = (0..).zip(&scopes).map(table).collect::<Result<_, _>>()?;
        if tokens.next().is_some() {
            let (word, fix) = (tokens.shown(), "a count above is too small, or the file has too many entries");
            return Err(tokens.invalid(format_args!("{word} follows the last of the {factors} tables; {fix}")));
        }
        Ok(Network { sizes, scopes, tables, child_sizes })
    }

    /// Refuses a conditional table in another order. A row may add up to less than 1, since many networks have evidence
    /// worked into them, but in a table that is only shuffled, others then add up to more.
    fn check_rows(&self, name: &str) -> Result<(), InputError> {
        /// An entry may be written with two digits.
        const ROUNDING_MAX: f64 = 0.0051;
        for (factor, (table, &size)) in self.tables.iter().zip(&self.child_sizes).enumerate() {
            let mut sums = table.chunks(size as usize).map(|row| row.iter().map(|&log| libm::exp(log)).sum::<f64>());
            if let Some(sum) = sums.find(|&sum| sum > 1.0 + ROUNDING_MAX * f64::from(size)) {
                return Err(InputError::Invalid(format!(
                    "{name}: a row of factor {factor} adds up to {sum:.3}, so it is no distribution of its last variable; \
                     write each table with the child last and changing fastest, which pgmpy does not, or if the \
                     tables are meant as they are, give --trust-input"
                )));
            }
        }
        Ok(())
    }

    /// The factors over each set of variables, in the order of the file. A constant joins the first variable.
    fn groups(&self) -> Vec<Vec<usize>> {
        let mut groups: BTreeMap<Vec<u32>, Vec<usize>> = BTreeMap::new();
        for (factor, scope) in self.scopes.iter().enumerate() {
            let mut set = if scope.is_empty() { vec![0] } else { scope.clone() };
            set.sort_unstable();
            groups.entry(set).or_default().push(factor);
        }
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.sort_unstable();
        groups
    }

    /// No entry will be further from 0, once each group has been merged.
    fn magnitude(&self) -> f64 {
        let sum = |group: &Vec<usize>| group.iter().map(|&factor| fixed::magnitude(&self.tables[factor])).sum();
        // Each term of a sum is rounded up on its own.
        fixed::magnitude(&self.groups().iter().map(sum).collect::<Vec<f64>>()) * 1.001
    }

    /// See [`Header::hard_span`](seamline_model::graph::Header::hard_span). 0 if no region forbids anything.
    fn hard_span(&self) -> f64 {
        let forbids = |(scope, table): (&Vec<u32>, &Vec<f64>)| scope.len() > 1 && table.contains(&f64::NEG_INFINITY);
        let is_hard = self.scopes.iter().zip(&self.tables).any(forbids);
        if is_hard { self.tables.iter().map(|table| fixed::span(table)).sum() } else { 0.0 }
    }

    /// Where an entry of a table over `scope` is in one over `other`, which has the same variables or none.
    fn transposed(&self, entry: usize, scope: &[u32], other: &[u32]) -> usize {
        let label = |variable: u32| {
            let later = scope.rsplit(|&each| each == variable).next().unwrap_or_default();
            entry / entries(later, &self.sizes) as usize % self.sizes[variable as usize] as usize
        };
        other.iter().fold(0, |at, &variable| at * self.sizes[variable as usize] as usize + label(variable))
    }

    fn into_graph(mut self, observed: &[Option<u32>], bits: u32) -> Piece {
        let mut graph = Piece::default();
        let mut singles: Vec<Vec<Score>> = self.sizes.iter().map(|&size| vec![0; size as usize]).collect();
        let (mut ceiling, mut shared) = (0, HashMap::new());
        for group in self.groups() {
            let scope = Some(&self.scopes[group[0]][..]).filter(|scope| !scope.is_empty()).unwrap_or(&[0]);
            let mut sums = vec![0; entries(scope, &self.sizes) as usize];
            for factor in group {
                let (own, logs) = (&self.scopes[factor], std::mem::take(&mut self.tables[factor]));
                let terms: Vec<Score> = logs.into_iter().map(|log| fixed::round_up(log, bits)).collect();
                ceiling += terms.iter().filter(|&&term| term != FORBIDDEN).max().map_or(0, |&top| i128::from(top));
                for (entry, sum) in sums.iter_mut().enumerate() {
                    let term = terms[if own == scope { entry } else { self.transposed(entry, scope, own) }];
                    *sum = if term.min(*sum) == FORBIDDEN { FORBIDDEN } else { *sum + term };
                }
            }
            if let &[variable] = scope {
                singles[variable as usize] = sums;
            } else {
                let digest = blake3::hash(bytemuck::cast_slice(&sums));
                let table = *shared.entry(digest).or_insert_with(|| graph.add_table(sums));
                graph.add_region(scope, table);
            }
        }
        for (mut scores, observed) in singles.into_iter().zip(observed) {
            let is_excluded = |label: u32| observed.is_some_and(|observed| observed != label);
            (0..).zip(&mut scores).filter(|(label, _)| is_excluded(*label)).for_each(|(_, score)| *score = FORBIDDEN);
            graph.add_variable(&scores);
        }
        Piece { ceiling, ..graph }
    }
}

fn size(tokens: &mut Tokens, variable: u64, budget: &mut Budget) -> Result<u32, InputError> {
    let size = tokens.number(format_args!("the label count of variable {variable}"))?;
    let what = || format!("{}: variable {variable} with its {size} labels", tokens.place());
    budget.take(size.saturating_add(size_of::<Variable>() as u64), size_of::<Score>(), what)?;
    let allowed = u32::try_from(size).ok().filter(|&size| size > 0);
    allowed.ok_or_else(|| tokens.invalid(format_args!("variable {variable} has {size} labels; it needs 1 to 2^32")))
}

fn scope(tokens: &mut Tokens, factor: u64, sizes: &[u32], budget: &mut Budget) -> Result<Vec<u32>, InputError> {
    let (arity, variables) = (tokens.number(format_args!("the arity of factor {factor}"))?, sizes.len() as u64);
    if arity > variables {
        return Err(
            tokens.invalid(format_args!("factor {factor} has {arity} variables, but the model has {variables}"))
        );
    }
    let mut scope = Vec::new();
    for i in 0..arity {
        let variable = tokens.number(format_args!("variable {} of the {arity} of factor {factor}", i + 1))?;
        if variable >= variables {
            let last = variables - 1;
            return Err(tokens.invalid(format_args!("factor {factor} names variable {variable}; they are 0 to {last}")));
        }
        scope.push(variable as u32);
    }
    let mut sorted = scope.clone();
    sorted.sort_unstable();
    if let Some(pair) = sorted.windows(2).find(|pair| pair[0] == pair[1]) {
        let (variable, fix) = (pair[0], "name each variable once");
        return Err(
            tokens.invalid(format_args!("variable {variable} is repeated in the scope of factor {factor}; {fix}"))
        );
    }
    let entries = entries(&scope, sizes);
    let what = || {
        let entries = if entries == u64::MAX { "more than 2^64".to_owned() } else { entries.to_string() };
        format!("{}: the table of factor {factor}, with {entries} entries,", tokens.place())
    };
    budget.take(entries.saturating_add(arity + size_of::<Region>() as u64 / 4), size_of::<Score>(), what)?;
    Ok(scope)
}

fn entries(scope: &[u32], sizes: &[u32]) -> u64 {
    scope.iter().fold(1, |entries, &variable| entries.saturating_mul(sizes[variable as usize].into()))
}

fn table(tokens: &mut Tokens, factor: u64, entries: u64) -> Result<Vec<f64>, InputError> {
    let claimed = tokens.number(format_args!("the entry count of factor {factor}"))?;
    if claimed != entries {
        let fix = "correct the count, the scope, or the length of the table before";
        return Err(
            tokens.invalid(format_args!("factor {factor} has {claimed} entries; its scope needs {entries}; {fix}"))
        );
    }
    let mut logs = Vec::with_capacity(entries.min(tokens.room()) as usize);
    for entry in 0..entries {
        let log = fixed::log_of(tokens.word(format_args!("entry {entry} of the {entries} of factor {factor}"))?);
        logs.push(log.map_err(|why| {
            let (word, fix) = (tokens.shown(), "potentials are finite and at least 0, and are not logs");
            tokens.invalid(format_args!("entry {entry} of factor {factor}, {word}, {why}; {fix}"))
        })?);
    }
    Ok(logs)
}

/// Whether a number of samples stands on a line of its own, and each of so many lines after it is a whole sample.
fn has_several_samples(tokens: &Tokens) -> bool {
    let number = |word: &[u8]| str::from_utf8(word).ok()?.parse::<usize>().ok();
    let mut lines = tokens.lines().map(|mut words| (words.next().and_then(number), words.count()));
    let Some((Some(samples @ 2..), 0)) = lines.next() else { return false };
    let add = |seen, (pairs, rest): (_, usize)| (rest.is_multiple_of(2) && pairs == Some(rest / 2)).then_some(seen + 1);
    lines.try_fold(0, add) == Some(samples)
}

/// Reads evidence: a count and so many pairs of a variable and its label. Up to 2012 the number of samples came first,
/// which makes the number of words even.
fn observe(tokens: &mut Tokens, sizes: &[u32], observed: &mut [Option<u32>]) -> Result<(), InputError> {
    let words = tokens.clone().count() as u64;
    let mut pairs = tokens.number("the number of observed variables")?;
    if has_several_samples(tokens) {
        return Err(tokens.invalid(format_args!("it has {pairs} samples; write one sample in each file")));
    }
    let has_samples = words.is_multiple_of(2) && pairs == 1;
    if has_samples {
        pairs = tokens.number("the number of observed variables")?;
    }
    let left = words - 1 - u64::from(has_samples);
    if pairs.checked_mul(2) != Some(left) {
        let fix = "write one sample: a count, then a variable and its label for each";
        return Err(tokens.invalid(format_args!("{pairs} variables are observed, but {left} numbers follow; {fix}")));
    }
    for _ in 0..pairs {
        let (variable, last) = (tokens.number("an observed variable")?, sizes.len() - 1);
        let &size = sizes.get(variable as usize).ok_or_else(|| {
            tokens.invalid(format_args!("variable {variable} is observed, but the model has only 0 to {last}"))
        })?;
        let label = tokens.number(format_args!("the label of variable {variable}"))?;
        if label >= size.into() {
            let last = size - 1;
            return Err(tokens.invalid(format_args!("variable {variable} has labels 0 to {last}, and not {label}")));
        }
        if let Some(other) = observed[variable as usize].replace(label as u32).filter(|&other| other != label as u32) {
            return Err(tokens.invalid(format_args!("variable {variable} is observed as {other} and as {label}")));
        }
    }
    Ok(())
}
