//! `zroute follow` on one agent. `tests/faults/followers` has the changes of upstream under load.

mod process;

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tempfile::TempDir;
use zroute_client::{Change, Row, State};

use self::process::{BINARY, Follower, READ_TOKEN, Upstream, wait_until};

const NO_IDS: [&str; 0] = [];

fn create_row(id: impl Into<String>) -> Row {
    Row::new(id.into(), "web", ([127, 0, 0, 2], 8080).into())
}

/// Returns the PEM text of a new authority, and that of its certificate for `name` with the key.
fn create_certificates(name: &str) -> Result<(String, String)> {
    let mut parameters = CertificateParams::new([])?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let (authority, key) = (CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?, KeyPair::generate()?);
    let certificate = CertificateParams::new([name.to_owned()])?.signed_by(&key, &authority)?;
    Ok((authority.pem(), certificate.pem() + &key.serialize_pem()))
}

#[tokio::test]
async fn follower_answers_as_its_upstream_and_cannot_write() -> Result<()> {
    let upstream = Upstream::start(&[]).await?;
    let (hosts, ports) = (vec!["shop.example.com".into()], [("grpc".into(), 9000)].into());
    let metadata = [("release".into(), "v2".into())].into();
    upstream.client.put_instance(&Row { hosts, ports, metadata, weight: 7, ..create_row("a") }).await?;
    let follower = Follower::start(&[&upstream], &[])?;
    follower.wait_for_routes("web", &["a"]).await?;
    wait_until(async || Ok(follower.client.check_ready().await?)).await?;
    let expected_routes = upstream.client.get_routes("web", 8, true).await?.routes;
    assert_eq!(follower.client.get_routes("web", 8, true).await?.routes, expected_routes);
    assert_eq!(follower.client.resolve_host("shop.example.com", true).await?.app, "web");
    assert!(follower.client.get_metrics().await?.contains("\nzroute_upstream_connections_total "));
    let error = follower.client.put_instance(&create_row("b")).await.unwrap_err();
    assert_eq!(error.get_status(), Some(403), "{error}");
    assert_eq!(upstream.client.get_members().await?.len(), 1);
    wait_until(async || {
        ensure!(upstream.client.get_metrics().await?.contains("\nzroute_followers 1\n"), "expected one follower");
        Ok(())
    })
    .await?;
    let status = Command::new(BINARY).arg("status").arg(format!("--api-addr={}", follower.get_address())).output()?;
    let status = String::from_utf8(status.stdout)?;
    assert!(status.starts_with("Upstream ") && !status.contains(", protocol "), "{status}");

    upstream.client.put_instance(&Row { ttl_seconds: Some(1), ..create_row("leased") }).await?;
    upstream.client.put_instance(&create_row("b")).await?;
    upstream.client.put_instance(&Row { state: State::Suspended, ..create_row("a") }).await?;
    follower.wait_for_routes("web", &["b"]).await?;
    upstream.client.set_drained(true).await?;
    follower.wait_for_routes("web", &NO_IDS).await?;
    upstream.client.set_drained(false).await?;
    follower.wait_for_routes("web", &["b"]).await?;
    upstream.client.delete_instance("b").await?;
    follower.wait_for_routes("web", &NO_IDS).await?;
    assert!(follower.client.get_routes("web", 8, true).await?.sleeping);
    Ok(())
}

#[tokio::test]
async fn owner_of_several_pages_is_fetched_while_it_changes_and_again_after_a_restart() -> Result<()> {
    let upstream = Upstream::start(&[]).await?;
    let mut ids = Vec::from_iter((0..8000).map(|index| format!("row-{index:04}")));
    let create_large_row = |id: &String| Row { metadata: [(id.clone(), "x".repeat(900))].into(), ..create_row(id) };
    upstream.client.replace_instances(&Vec::from_iter(ids.iter().map(create_large_row))).await?;
    let mut follower = Follower::start(&[&upstream], &[])?;
    for _ in 0..2 {
        for id in ids.split_off(ids.len() - 50) {
            upstream.client.commit_transaction(&[Change::Delete { id }, Change::Upsert(create_row(&ids[0]))]).await?;
        }
        follower.wait_for_routes("web", &ids).await?;
        follower.restart(&[&upstream], &[])?;
    }
    Ok(())
}

#[tokio::test]
async fn wrong_token_is_reported_and_a_replaced_token_ends_the_connection() -> Result<()> {
    let upstream = Upstream::start(&[]).await?;
    upstream.client.put_instance(&create_row("a")).await?;
    let follower = Follower::start(&[&upstream], &[])?;
    follower.wait_for_routes("web", &["a"]).await?;
    fs::write(upstream.get_read_token_path(), "another-token-0123456789")?;
    follower.wait_for_warning("status 401").await?;
    upstream.client.put_instance(&create_row("b")).await?;
    wait_until(async || {
        let routes = follower.client.get_routes("web", 8, true).await?;
        assert_eq!(routes.routes.len(), 1);
        ensure!(routes.stale, "the answer is fresh");
        Ok(())
    })
    .await?;
    assert!(!fs::read_to_string(follower.get_path("log"))?.contains(READ_TOKEN));
    fs::write(follower.get_path("token"), "another-token-0123456789")?;
    follower.wait_for_routes("web", &["a", "b"]).await
}

#[tokio::test]
async fn certificate_of_another_authority_or_name_is_refused_until_the_files_are_replaced() -> Result<()> {
    let directory = TempDir::new()?;
    let (authority_path, certificate_path) = (directory.path().join("ca.pem"), directory.path().join("api.pem"));
    let ((other_authority, other_certificate), (authority, certificate)) =
        (create_certificates("other.example")?, create_certificates("127.0.0.1")?);
    fs::write(&certificate_path, other_certificate)?;
    fs::write(&authority_path, other_authority)?;
    let upstream = Upstream::start(&[&format!("--api-tls-file={}", certificate_path.display())]).await?;
    upstream.client.put_instance(&create_row("a")).await?;
    let arguments = [&*format!("--upstream-ca-file={}", authority_path.display())];
    let mut follower = Follower::start(&[&upstream], &arguments)?;
    follower.wait_for_warning("not valid for name").await?;
    fs::write(&certificate_path, certificate)?;
    follower.wait_for_warning("invalid peer certificate: BadSignature").await?;
    assert!(!follower.get_path("table").exists());
    fs::write(&authority_path, authority)?;
    follower.wait_for_routes("web", &["a"]).await?;
    upstream.client.put_instance(&create_row("b")).await?;
    follower.wait_for_routes("web", &["a", "b"]).await?;

    let upstream_without_tls = Upstream::start(&[]).await?;
    follower.restart(&[&upstream_without_tls], &arguments)?;
    follower.wait_for_warning("the TLS handshake has failed").await
}

#[tokio::test]
async fn upstream_of_another_fleet_is_refused_also_under_the_same_names() -> Result<()> {
    let (upstream, same_name, other_name) =
        tokio::try_join!(Upstream::start(&[]), Upstream::start(&[]), Upstream::start(&["--cluster=staging"]))?;
    for (agent, id) in [(&upstream, "a"), (&same_name, "b"), (&other_name, "c")] {
        agent.client.put_instance(&create_row(id)).await?;
    }
    let mut follower = Follower::start(&[&other_name, &upstream], &[])?;
    follower.wait_for_routes("web", &["a"]).await?;
    follower.restart(&[&other_name, &same_name], &[])?;
    follower.wait_for_warning("it is in the cluster \"staging\"").await?;
    follower.wait_for_warning("it shares no history").await?;
    assert_eq!(follower.client.get_routes("web", 8, true).await?.routes[0].id, "a");
    Ok(())
}

#[test]
fn invalid_setting_fails_the_start_with_its_name() -> Result<()> {
    let directory = TempDir::new()?;
    fs::write(directory.path().join("text"), "no certificate")?;
    fs::write(directory.path().join("follower.toml"), "upstream = ['127.0.0.1:1']\ntable-path = 'text'")?;
    for (arguments, expected) in [
        ("--table-path=table", "upstream is not set"),
        ("--table-path=table --upstream=http://a:1", "expected HOST:PORT"),
        ("--config=follower.toml --api-addr=unix:socket", "is not a route table"),
        ("--config=follower.toml --api-addr=0.0.0.0:0", "needs a bearer token"),
        ("--config=follower.toml --api-addr=0.0.0.0:0 --api-read-token-file=text", "set allow-plain-text"),
        ("--config=follower.toml --upstream-ca-file=text", "holds no PEM certificate"),
        ("--config=follower.toml --upstream-token-file=absent", "token file \"absent\""),
    ] {
        let output = Command::new(BINARY)
            .env_clear()
            .current_dir(&directory)
            .arg("follow")
            .args(arguments.split(' '))
            .output()?;
        let message = String::from_utf8(output.stderr)?;
        assert!(!output.status.success() && message.contains(expected), "{arguments}: {message}");
    }
    Ok(())
}
