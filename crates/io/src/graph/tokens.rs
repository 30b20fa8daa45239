//! A text file as words that know their place.

use std::fmt::Display;

use seamline_model::InputError;

/// The most of a word that a message repeats.
const SHOWN_BYTES: usize = 40;

/// The words of a text, without the comments that run from `#` to the end of a line.
#[derive(Clone)]
pub struct Tokens<'a> {
    name: &'a str,
    text: &'a [u8],
    /// Where the last word began and ended.
    start: usize,
    end: usize,
}

impl<'a> Tokens<'a> {
    pub fn new(name: &'a str, text: &'a str) -> Self {
        Tokens { name, text: text.as_bytes(), start: 0, end: 0 }
    }

    /// The most words that can still follow.
    pub fn room(&self) -> u64 {
        (self.text.len() - self.end).div_ceil(2) as u64
    }

    /// The words of each line of the whole text that has any.
    pub fn lines(&self) -> impl Iterator<Item = Tokens<'a>> {
        let line = |text| Tokens { name: self.name, text, start: 0, end: 0 };
        self.text.split(|&byte| byte == b'\n').map(line).filter(|words| words.clone().next().is_some())
    }

    /// The file, line and column of the last word.
    pub fn place(&self) -> String {
        let before = &self.text[..self.start];
        let line = before.iter().filter(|&&byte| byte == b'\n').count() + 1;
        let column = before.iter().rev().take_while(|&&byte| byte != b'\n').count() + 1;
        format!("{}, line {line}, column {column}", self.name)
    }

    /// An error at the last word.
    pub fn invalid(&self, why: impl Display) -> InputError {
        InputError::Invalid(format!("{}: {why}", self.place()))
    }

    /// The last word, fit to print.
    pub fn shown(&self) -> String {
        let word = &self.text[self.start..self.end];
        let dots = if word.len() > SHOWN_BYTES { "..." } else { "" };
        format!("\"{}{dots}\"", word[..word.len().min(SHOWN_BYTES)].escape_ascii())
    }

    /// The next word, which is to be `what`.
    pub fn word(&mut self, what: impl Display) -> Result<&'a str, InputError> {
        let word = self.next().ok_or_else(|| {
            self.invalid(format_args!("the file ends before {what}; it is cut off, or a count above is too large"))
        })?;
        Ok(str::from_utf8(word).unwrap_or("\u{fffd}"))
    }

    /// The next word as a whole number.
    pub fn number(&mut self, what: impl Display) -> Result<u64, InputError> {
        self.word(&what)?.parse().map_err(|_| {
            let (word, fix) = (self.shown(), "check the counts above it too");
            self.invalid(format_args!("{what} is {word}, which is not a whole number from 0 to 2^64; {fix}"))
        })
    }
}

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let text = self.text;
        let find = |from: usize, stop: fn(&u8) -> bool| text[from..].iter().position(stop).map(|at| from + at);
        let mut start = find(self.end, |byte| !byte.is_ascii_whitespace())?;
        while text[start] == b'#' {
            start = find(find(start, |&byte| byte == b'\n')?, |byte| !byte.is_ascii_whitespace())?;
        }
        (self.start, self.end) = (start, find(start, u8::is_ascii_whitespace).unwrap_or(text.len()));
        Some(&text[self.start..self.end])
    }
}
