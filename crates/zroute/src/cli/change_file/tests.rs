use zroute_client::{Change, Row, State};

use super::{Mode, parse_changes};

const ROW: &str = r#"{"id": "web-1", "app": "shop", "address": "10.0.0.1:80", "state": "running"}"#;
const DELETE: &str = r#"{"op": "delete", "id": "web-2"}"#;

fn create_expected_changes() -> Vec<Change> {
    let row = Row::new("web-1", "shop", "10.0.0.1:80".parse().unwrap());
    vec![Change::Upsert(row), Change::Delete { id: "web-2".into() }]
}

fn collect_changes(bytes: &[u8], mode: Mode) -> Result<Vec<Change>, String> {
    let mut changes = Vec::new();
    parse_changes(bytes, "nrt-1", mode, |change| changes.push(change)).map_err(|error| error.to_string())?;
    Ok(changes)
}

fn parse_text(text: impl AsRef<[u8]>) -> Result<Vec<Change>, String> {
    collect_changes(text.as_ref(), Mode::Merge)
}

#[test]
fn every_layout_gives_the_same_changes() {
    for text in [
        format!("{ROW}\n{DELETE}"),
        format!("\u{feff}\r\n{ROW}  \r\n\r\n\t{DELETE}\r\n\r\n"),
        format!("[{ROW},\n{DELETE}]"),
        format!("{{\"Changes\": [{ROW}, {DELETE}]}}"),
        format!("{ROW}{DELETE}").replace(',', ",\r\n  "),
    ] {
        assert_eq!(parse_text(&text), Ok(create_expected_changes()), "{text:?}");
    }
}

#[test]
fn utf_16_with_a_byte_order_mark_is_decoded() {
    let bytes: Vec<u8> = format!("\u{feff}{ROW}\r\n{DELETE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(parse_text(bytes), Ok(create_expected_changes()));
}

#[test]
fn field_names_and_keywords_ignore_case_but_metadata_does_not() {
    let text = r#"{"OP": "Upsert", "Id": "a", "APP": "b", "Address": "[::1]:80", "State": "STOPPED", "Weight": null,
        "Metadata": {"Release": "V42"}}"#;
    let metadata = [("Release".into(), "V42".into())].into();
    let row = Row { state: State::Stopped, metadata, ..Row::new("a", "b", "[::1]:80".parse().unwrap()) };
    assert_eq!(parse_text(text), Ok(vec![Change::Upsert(row)]));
}

#[test]
fn nested_fields_ignore_case_and_null() {
    let plain = ROW.replace('}', r#", "check": {"type": "tcp"}}"#);
    let variant = ROW.replace('}', r#", "Check": {"Type": "tcp", "path": null}, "metadata": {"release": null}}"#);
    assert_eq!(parse_text(variant), Ok(parse_text(plain).unwrap()));
    let repeated = ROW.replace('}', r#", "check": {"type": "tcp", "TYPE": "tcp"}}"#);
    assert!(parse_text(repeated).unwrap_err().contains("the field is repeated"));
}

#[test]
fn listed_rows_are_accepted_only_by_their_owner() {
    let text = ROW.replace('}', r#", "node": "nrt-1", "region": "nrt", "version": 7, "routable": true}"#);
    assert_eq!(parse_text(&text).unwrap(), create_expected_changes()[..1]);
    let error = parse_text(text.replace("nrt-1", "syd-1")).unwrap_err();
    assert_eq!(error, r#"line 1: node is "syd-1", expected "nrt-1": an agent writes only its own rows"#);
}

#[test]
fn an_instance_list_requires_replace_mode() {
    let text = format!("{{\"instances\": [{ROW}]}}");
    assert!(parse_text(&text).unwrap_err().contains("pass --replace"));
    assert_eq!(collect_changes(text.as_bytes(), Mode::Replace).unwrap(), create_expected_changes()[..1]);
}

#[test]
fn empty_input_is_not_an_empty_list() {
    assert!(collect_changes(b" \r\n", Mode::Replace).is_err());
    assert_eq!(collect_changes(b"[]", Mode::Replace).unwrap(), []);
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let add_field = |field: &str| ROW.replace('}', &format!(",\n{field}}}"));
    for (entry, expected) in [
        (ROW.replace("running", "up"), r#"line 3: state is "up", expected "starting""#),
        (ROW.replace("shop", "my_shop"), r#"line 3: app "my_shop""#),
        (ROW.replace(":80", ""), r#"line 3: address is "10.0.0.1", expected "IP:PORT""#),
        (ROW.replace("web-1", "WEB-2"), r#"line 3: id "WEB-2" already occurs on line 1"#),
        (ROW.replace(r#""app": "shop","#, ""), r#"line 3: field "app" is missing"#),
        (add_field(r#""weight": 0"#), "line 4: weight is 0, expected an integer from 1 to 65535"),
        (add_field(r#""wieght": 1"#), r#"line 4: unknown field "wieght""#),
        (add_field(r#""State": "stopped""#), r#"line 4: field "State" is repeated"#),
        (add_field(r#""op": "remove""#), r#"line 4: op is "remove", expected "upsert" or "delete""#),
        (add_field(r#""metadata": {"port": 80}"#), r#"line 4: metadata key "port" is 80, expected a string"#),
        (add_field(r#""metadata": {"a": "", "a": ""}"#), r#"line 4: metadata key "a" is repeated"#),
        (add_field(""), "line 4: invalid JSON at column 1"),
        (ROW[..30].to_owned(), "line 3: invalid JSON at column 30: EOF"),
        ("[\n7]".to_owned(), "line 4: the entry is 7, expected an object"),
    ] {
        let error = parse_text(format!("{DELETE}\n\n{entry}")).unwrap_err();
        assert!(error.starts_with(expected), "{error:?} does not start with {expected:?}");
    }
    assert_eq!(parse_text(b"[\n\"caf\xe9\"]").unwrap_err(), "line 2: invalid UTF-8; save the file as UTF-8");
}

/// K1079.
#[test]
fn null_port_is_absent() {
    let add_ports = |ports| ROW.replace('}', &format!(r#", "ports": {ports}}}"#));
    let expected = parse_text(add_ports(r#"{"grpc": 9000}"#)).unwrap();
    assert_eq!(parse_text(add_ports(r#"{"grpc": 9000, "admin": null}"#)), Ok(expected));
}

/// K1038.
#[test]
fn unspecified_address_is_refused_with_its_line_in_every_state() {
    for state in ["starting", "running", "draining", "stopped", "suspended"] {
        let row = ROW.replace("10.0.0.1", "0.0.0.0").replace("running", state);
        let error = parse_text(format!("{DELETE}\n{row}")).unwrap_err();
        assert!(error.starts_with(r#"line 2: address "0.0.0.0:80" is invalid"#), "{state}: {error}");
    }
}
