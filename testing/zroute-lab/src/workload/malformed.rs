//! Transactions that an agent must reject whole.

use serde_json::json;

/// The app of the valid row that every malformed transaction starts with. It must never appear in any table.
pub const CANARY_APP: &str = "rejected-canary";

/// Returns the name and body of the malformed transaction `number`. The kinds repeat.
pub fn build_malformed_body(number: usize) -> (&'static str, String) {
    let build_row =
        |id: &str| json!({"op": "upsert", "id": id, "app": CANARY_APP, "address": "192.0.2.1:80", "state": "running"});
    let faults = [
        ("invalid id", "id", json!("not a label")),
        ("repeated id", "id", json!("canary")),
        ("long app", "app", json!("a".repeat(64))),
        ("invalid address", "address", json!("192.0.2.1")),
        ("unknown state", "state", json!("exploded")),
        ("zero weight", "weight", json!(0)),
        ("unknown field", "colour", json!("red")),
        ("large metadata", "metadata", json!({"key": "x".repeat(2000)})),
        ("truncated JSON", "weight", json!(1)),
    ];
    let (name, field, value) = faults[number % faults.len()].clone();
    let mut invalid_row = build_row("second");
    invalid_row[field] = value;
    let mut body = json!({"changes": [build_row("canary"), invalid_row]}).to_string();
    if name == "truncated JSON" {
        body.pop();
    }
    (name, body)
}
