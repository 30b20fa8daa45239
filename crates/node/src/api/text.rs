//! Text that another user has chosen, on its way to a terminal.

/// Spells out all that a terminal would obey rather than show, so that the text stays on one line.
///
/// The escapes are those of JSON, so a line of JSON keeps its meaning.
///
/// ```
/// assert_eq!(seamline_node::api::printable("a\x1b[2K\nb"), r"a\u001b[2K\u000ab");
/// ```
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        let breaks_or_reverses_lines = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || breaks_or_reverses_lines {
            shown += &format!("\\u{:04x}", u32::from(character));
        } else {
            shown.push(character);
        }
    }
    shown
}

/// The same for a text that may have several lines.
pub fn printable_lines(text: &str) -> String {
    text.split('\n').map(printable).collect::<Vec<_>>().join("\n")
}
