//! Tables, lines and JSON on standard output. All of them escape characters that a terminal would interpret.

use std::fmt::{Display, Write as _};
use std::io::{self, BufWriter, Stdout, Write};

use serde::Serialize;

const COLUMN_GAP: usize = 2;

/// Returns false for control characters, bidirectional overrides and other characters without a glyph.
fn is_printable(character: char) -> bool {
    if character.is_ascii() {
        return !character.is_ascii_control();
    }
    // `escape_debug` also escapes a combining mark at the start of a string, so test the character after a letter.
    String::from_iter(['a', character]).escape_debug().nth(1) == Some(character)
}

fn replace_unprintable(text: &str, escape: impl Fn(char, &mut String)) -> String {
    let mut result = String::with_capacity(text.len());
    for character in text.chars() {
        if is_printable(character) { result.push(character) } else { escape(character, &mut result) }
    }
    result
}

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic if that is a closed pipe.
pub(super) fn print_diagnostic(line: std::fmt::Arguments<'_>) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Replaces each unprintable character, line breaks included, with its Rust escape sequence.
pub(super) fn escape_text(text: &str) -> String {
    replace_unprintable(text, |character, result| result.extend(character.escape_default()))
}

/// Encodes `value` as one line of JSON. serde_json leaves DEL, C1 controls and bidirectional overrides unescaped.
pub(super) fn encode_json(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("API types have only string keys");
    replace_unprintable(&json, |character, result| {
        for code_unit in character.encode_utf16(&mut [0; 2]) {
            write!(result, "\\u{code_unit:04x}").expect("writing to a String cannot fail");
        }
    })
}

/// Formats `count` with its noun: "1 server", "2 servers".
pub(crate) fn format_count(count: impl Display, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}

/// Rows of escaped cells, printed in aligned columns.
#[derive(Default)]
pub(super) struct Table {
    rows: Vec<Vec<String>>,
}

impl Table {
    pub(super) fn with_header(header: &[&str]) -> Self {
        Self { rows: vec![header.iter().map(|&title| title.to_owned()).collect()] }
    }

    pub(super) fn push_row(&mut self, cells: &[&dyn Display]) {
        self.rows.push(cells.iter().map(|cell| escape_text(&cell.to_string())).collect());
    }

    fn write_rows(&self, writer: &mut impl Write) -> io::Result<()> {
        let mut widths = vec![0; self.rows.iter().map(Vec::len).max().unwrap_or(0)];
        for row in &self.rows {
            for (width, cell) in widths.iter_mut().zip(row) {
                *width = (cell.chars().count() + COLUMN_GAP).max(*width);
            }
        }
        for row in &self.rows {
            let line: String = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}")).collect();
            writeln!(writer, "{}", line.trim_end())?;
        }
        Ok(())
    }
}

/// Returns `Ok` if the reader, such as `head`, has all the output that it needs.
pub(super) fn ignore_closed_pipe(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

/// Buffered standard output.
pub(super) struct Output {
    /// Whether the user asked for JSON.
    pub(super) json: bool,
    writer: BufWriter<Stdout>,
}

impl Output {
    pub(super) fn new(json: bool) -> Self {
        Self { json, writer: BufWriter::new(io::stdout()) }
    }

    pub(super) fn print_json(&mut self, value: &impl Serialize) -> io::Result<()> {
        writeln!(self.writer, "{}", encode_json(value))
    }

    pub(super) fn print_line(&mut self, line: impl Display) -> io::Result<()> {
        writeln!(self.writer, "{}", escape_text(&line.to_string()))
    }

    pub(super) fn print_table(&mut self, table: &Table) -> io::Result<()> {
        table.write_rows(&mut self.writer)
    }

    /// Prints `value` as JSON if the user asked for it, and otherwise calls `print_text`.
    ///
    /// A closed pipe is no error, so that the command goes on to its own exit status.
    pub(super) fn print_result(
        &mut self,
        value: &impl Serialize,
        print_text: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        ignore_closed_pipe(if self.json { self.print_json(value) } else { print_text(self) })
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONTROL_TEXT: &str = "a\x1b[2J\r\n\x7f\u{9b}\u{202e}\u{e0041}b";

    #[test]
    fn text_escapes_control_characters_and_keeps_other_scripts() {
        assert_eq!(escape_text(CONTROL_TEXT), r"a\u{1b}[2J\r\n\u{7f}\u{9b}\u{202e}\u{e0041}b");
        let printable = "東京 \"São\" C:\\ e\u{301} हिन्दी";
        assert_eq!(escape_text(printable), printable);
    }

    #[test]
    fn json_escapes_control_characters_and_decodes_to_the_same_value() {
        let json = encode_json(&CONTROL_TEXT);
        assert!(json.bytes().all(|byte| byte.is_ascii_graphic()), "{json:?}");
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), CONTROL_TEXT);
    }

    #[test]
    fn table_aligns_columns_without_trailing_spaces() {
        let mut table = Table::with_header(&["ID", "WEIGHT", "NOTE"]);
        table.push_row(&[&"web-1", &100, &""]);
        table.push_row(&[&"é", &5, &"a\nb"]);
        let mut bytes = Vec::new();
        table.write_rows(&mut bytes).unwrap();
        assert_eq!(String::from_utf8(bytes).unwrap(), "ID     WEIGHT  NOTE\nweb-1  100\né      5       a\\nb\n");
    }
}
