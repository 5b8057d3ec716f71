//! What the Rust client does besides sending a request.

use std::time::Duration;

use crate::harness::{TestAgent, create_row};

#[tokio::test]
async fn name_that_a_url_would_change_reaches_no_other_endpoint() {
    let agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    for name in [".", "..", "we\tb", "web\n"] {
        for error in [
            agent.client.set_muted(name, false).await.unwrap_err(),
            agent.client.remove_member(name).await.unwrap_err(),
            agent.client.put_instance(&create_row(name, "web")).await.unwrap_err(),
            agent.client.get_routes(name, 1, false).await.unwrap_err(),
            agent.client.explain_app(name, 1).await.unwrap_err(),
            agent.client.explain_instance(name).await.unwrap_err(),
        ] {
            assert_eq!(error.get_status(), Some(400), "{name:?}: {error}");
            assert!(error.to_string().contains(&format!("{name:?} is invalid")), "{name:?}: {error}");
        }
    }
}

#[tokio::test]
async fn sample_may_last_as_long_as_the_timeout() {
    let agent = TestAgent::start_single().await;
    let timeout = Duration::from_secs(10);
    let top = agent.client.clone().with_timeout(timeout).get_top(timeout, 1).await.unwrap();
    assert!(top.seconds >= timeout.as_secs_f64());
}
