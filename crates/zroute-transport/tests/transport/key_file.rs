use std::fs;

use zroute_transport::{ClusterKey, ClusterKeys, ParseKeysError, TransportConfig};

#[test]
fn formatting_does_not_change_the_keys() {
    let keys = [ClusterKey::generate(), ClusterKey::generate()];
    let [first, second] = keys.each_ref().map(ClusterKey::encode_secret);
    for content in [
        format!("{first}\n{second}"),
        format!("\u{feff}{first}\r\n\u{feff}{second}\r\n"),
        format!("\n  {} \n\n\t{second}\n\n", first.to_uppercase()),
        format!("{first} # current\r{second}\r"),
        format!("# clé\n{first} # current\n{second}\n{first}\n"),
    ] {
        assert_eq!(ClusterKeys::parse(content).unwrap().as_slice(), keys);
    }
}

#[test]
fn error_names_the_line_and_the_cause() {
    let secret = ClusterKey::generate().encode_secret();
    let many_keys: String = (0..17).map(|_| ClusterKey::generate().encode_secret() + "\n").collect();
    for (content, expected) in [
        (b"\r\n# none\n".to_vec(), ParseKeysError::Empty),
        (format!("{secret}\n\n{}", &secret[1..]).into(), ParseKeysError::InvalidLength { line: 3, digit_count: 63 }),
        (format!("\n\"{secret}\"").into(), ParseKeysError::InvalidDigit { line: 2, position: 1 }),
        (b"\xff\xfea\0b\0".to_vec(), ParseKeysError::InvalidEncoding { line: 1 }),
        (many_keys.into(), ParseKeysError::TooManyKeys { line: 17 }),
        (vec![b'\n'; 100_000], ParseKeysError::TooLarge),
    ] {
        assert_eq!(ClusterKeys::parse(content), Err(expected));
    }
}

#[test]
fn secret_appears_in_no_error_or_debug_output() {
    let key = ClusterKey::generate();
    let secret = key.encode_secret();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.key");
    fs::write(&path, format!("{secret}x")).unwrap();
    let error = ClusterKeys::load(&path).unwrap_err();
    assert!(error.to_string().contains("cluster.key") && error.to_string().contains("line 1"));

    let config = TransportConfig::new(([127, 0, 0, 1], 0).into(), key.into(), 1);
    let output = format!("{error} {error:?} {config:?}");
    assert!(output.contains("ClusterKey(<secret>)") && !output.contains(&secret[..16]));
}
