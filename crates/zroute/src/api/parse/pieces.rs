//! Cuts a large body between its changes, so that several threads parse it.
//!
//! Each piece is completed to a document of its own. That is valid only if the piece ends between two items of the list,
//! so a cut within a string or a nested value fails the parse and changes no result.

use std::ops::Range;

use zroute_proto::{ChangePiece, ChangeSetBuilder, map_in_parallel};

use super::{Form, parse_json};

/// A piece and its changes fit in a core's cache, and the allocator maps neither separately.
const PIECE_BYTES: usize = 128 << 10;

/// Returns the first comma and whitespace after `offset` that may separate two changes.
fn find_separator(body: &[u8], offset: usize) -> Option<Range<usize>> {
    (offset + 1..body.len()).filter(|&start| body[start - 1] == b'}').find_map(|start| {
        let next_change = body[start..].trim_ascii_start().strip_prefix(b",")?.trim_ascii_start();
        let has_key = next_change.strip_prefix(b"{")?.trim_ascii_start().starts_with(b"\"");
        let separator = start..body.len() - next_change.len();
        // Unlike JSON, `trim_ascii_start` takes a form feed for whitespace.
        (has_key && !body[separator.clone()].contains(&b'\x0c')).then_some(separator)
    })
}

fn split_body(body: &[u8], piece_bytes: usize) -> Vec<Range<usize>> {
    let (mut ranges, mut start) = (Vec::new(), 0);
    while let Some(separator) = find_separator(body, start + piece_bytes) {
        ranges.push(start..separator.start);
        start = separator.end;
    }
    ranges.push(start..body.len());
    ranges
}

/// Returns `None` if `body` is small or may be invalid. A parse of the whole then finds the first error and its position.
pub(super) fn parse_pieces(body: &[u8], form: Form<'_>, node: &str, thread_count: usize) -> Option<Vec<ChangePiece>> {
    matches!(form, Form::Transaction | Form::InstanceList).then_some(())?;
    let ranges = Some(split_body(body, PIECE_BYTES)).filter(|ranges| ranges.len() > 1)?;
    // A piece is copied.
    ranges.iter().all(|range| range.len() <= 8 * PIECE_BYTES).then_some(())?;
    let list_start = format!("{{\"{}\":[", form.get_list_name());
    let pieces = map_in_parallel(ranges, thread_count, |range| {
        let prefix = if range.start == 0 { "" } else { &list_start };
        let suffix = if range.end == body.len() { "" } else { "]}" };
        let document = [prefix, str::from_utf8(&body[range]).ok()?, suffix].concat();
        let builder = ChangeSetBuilder::with_capacity(document.len());
        parse_json(serde_json::Deserializer::from_str(&document), form, node, builder).ok().map(ChangePiece::from)
    });
    pieces.into_iter().collect::<Option<Vec<_>>>().filter(|pieces| ChangePiece::are_within_limits(pieces))
}

#[cfg(test)]
mod tests {
    use super::super::parse_body;
    use super::*;

    const CHANGE_COUNT: usize = 8000;

    fn format_body(separator: &str, fields: &str) -> String {
        let format_change = |index| {
            format!(
                r#"{{"op":"upsert","id":"i{index}","app":"a{index}","address":"10.0.0.1:80","state":"running"{fields}}}"#
            )
        };
        format!(r#"{{"changes": [{}]}}"#, Vec::from_iter((0..CHANGE_COUNT).map(format_change)).join(separator))
    }

    fn parse_text(body: &str) -> Result<Vec<String>, String> {
        let changes = parse_body(body.into(), Form::Transaction, "node").map_err(|error| error.message)?;
        Ok(changes.iter().map(|change| change.id.to_owned()).collect())
    }

    #[test]
    fn changes_are_the_same_wherever_a_body_is_cut() {
        let cases = [
            (",", "", true),
            ("\n ,\t", r#","metadata":{"json":"[{\"a\":1},{\"a\":2}]"}"#, true),
            (",", r#","metadata":{"a":"},{","b":"},{"}"#, false),
            (",", r#","version":[{"a":1},{"a":2},{"a":3}]"#, false),
        ];
        for (separator, fields, has_pieces) in cases {
            let body = format_body(separator, fields);
            assert_eq!(parse_pieces(body.as_bytes(), Form::Transaction, "node", 2).is_some(), has_pieces, "{fields}");
            assert_eq!(parse_text(&body), Ok((0..CHANGE_COUNT).map(|index| format!("i{index}")).collect()));
        }
    }

    #[test]
    fn error_names_the_index_in_the_whole_body() {
        let body = format_body(",", "");
        for replacement in [r#""i4000","weight":0"#, r#""i4000" 1"#, r#""_""#, r#""i7""#] {
            let error = parse_text(&body.replace(r#""i4000""#, replacement)).unwrap_err();
            assert!(error.starts_with("change 4000"), "{error}");
        }
    }

    #[test]
    fn separator_that_is_not_json_is_no_cut() {
        assert_eq!(split_body(b"[{},{\"a\":1}\x0c,{\"a\":1}", 1), [0..3, 4..20]);
    }
}
