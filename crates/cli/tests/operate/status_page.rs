//! The status page, in a real browser.

use serde_json::json;
use tidemark_s3::Outage;

use crate::background_job::Load;
use crate::browser::Browser;
use crate::{CARD, World};

/// On a busy machine reads are slow indeed, and the page is right to say so.
const WELL_BUT_FOR_SPEED: &str = "(text('#findings').includes('Nothing is wrong') || \
    all('#findings > *').length == 1 && text('#findings').includes('Reads of job fraud are slow'))";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_page_shows_the_whole_cluster_and_follows_its_failures() {
    let world = World::start_with(3, "--flush-age 1s", |spec| spec.secured().unwrap()).await;
    let (load, browser) = tokio::join!(Load::start(&world, 9, world.config()), Browser::start());
    let pages = world.cluster.pages().await.unwrap();
    let token = world.cluster.spec.credentials().current_token().unwrap().unwrap();
    browser.open(&pages[0].replace("//", &format!("//anyone:{}@", token.reveal()))).await;
    browser.until(&format!("{WELL_BUT_FOR_SPEED} && all('.node.serving').length == 3")).await;
    browser.until("all('#nodes .cell').length == 9 && text('#jobs').includes('fraud')").await;
    browser
        .until("all('.plot').length == 4 && all('.plot').every((it) => it.querySelector('.curve'))")
        .await;
    browser.until("all('.plot strong').every((it) => parseFloat(it.innerText) > 0)").await;
    browser.point_at("#nodes .cell").await;
    browser
        .until("text('#tip').includes('fraud/cards/') && all('.node.standby').length == 1")
        .await;
    let mut backgrounds = Vec::new();
    for scheme in ["light", "dark"] {
        browser.prefer(scheme).await;
        backgrounds.push(browser.evaluate("getComputedStyle(document.body).backgroundColor").await);
    }
    assert_ne!(backgrounds[0], backgrounds[1]);

    // Nobody is revoked during an outage, so the dead node stays on the map.
    world.set_outage(Some(Outage::Refuse)).await;
    browser
        .until(
            "/Writes to job fraud are stalled: object storage has failed/.test(text('#findings'))",
        )
        .await;
    browser.until("all('#nodes .write-stall').length > 0").await;
    world.cluster.nodes[2].kill().await;
    browser.until(&format!("text('.node.silent').includes('{}')", world.address(2))).await;
    world.set_outage(None).await;
    browser.until("all('.node').length == 2 && all('#nodes .cell').length == 9").await;
    browser.until(WELL_BUT_FOR_SPEED).await;
    load.stop().await;
    browser.until("text('#findings').includes('Nothing is wrong')").await;

    let elsewhere = "performance.getEntriesByType('resource').filter((it) => new URL(it.name).origin != location.origin)";
    assert_eq!((browser.evaluate(elsewhere).await, browser.errors().await), (json!([]), json!([])));
    browser.until(&format!("!document.documentElement.outerHTML.includes('{CARD}')")).await;
    world.cluster.nodes[0].kill().await;
    browser
        .until(&format!("all('.stale #findings a').some((link) => link.href == '{}')", pages[1]))
        .await;
}
