//! Several buckets as one.

use std::sync::Arc;

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_storage::{Bucket, Cloud, Condition, ProbeError, Striped};

fn buckets<const N: usize>(env: &Env) -> [Arc<dyn Bucket>; N] {
    std::array::from_fn(|_| Arc::new(Cloud::in_memory(env.clone())) as _)
}

async fn join(env: &Env, list: &[&Arc<dyn Bucket>]) -> Result<Striped, ProbeError> {
    Striped::join(env, list.iter().copied().cloned().collect()).await
}

#[tokio::test(start_paused = true)]
async fn objects_spread_over_the_stripes_and_are_found_again() {
    let env = Env::seeded(1);
    let [a, b, c] = &buckets(&env);
    let paths: Vec<_> = (10..40).map(|number| format!("files/{number}")).collect();
    let striped = join(&env, &[a, b, c]).await.unwrap();
    for path in &paths {
        striped.put(path, path.clone().into(), Condition::Absent).await.unwrap();
    }
    for stripe in [a, b, c] {
        assert!(!stripe.list("files").await.unwrap().is_empty());
    }

    let striped = join(&env, &[a, b, c]).await.unwrap();
    striped.delete(&paths[20..]).await.unwrap();
    let listed = striped.list("files").await.unwrap().into_iter().map(|listed| listed.path);
    assert_eq!(listed.collect::<Vec<_>>(), paths[..20]);
    for path in &paths[..20] {
        assert_eq!(striped.get(path, None).await.unwrap().bytes, path);
        assert_eq!(striped.get_range(path, 0..5).await.unwrap(), "files");
    }
}

#[tokio::test(start_paused = true)]
async fn any_list_but_the_first_is_refused_and_changes_nothing() {
    let env = Env::seeded(1);
    let [a, b, c, d, alone, empty] = &buckets(&env);
    for list in [&[a, b][..], &[c, d], &[alone]] {
        join(&env, list).await.unwrap();
    }
    let wrong: [&[_]; 8] = [
        &[a],
        &[b, a],
        &[a, a],
        &[a, d],
        &[a, empty],
        &[empty, b],
        &[a, b, empty],
        &[alone, empty],
    ];
    for (case, list) in wrong.into_iter().enumerate() {
        assert!(matches!(join(&env, list).await, Err(ProbeError::Mismatch(_))), "{case}");
    }
    assert_eq!(empty.list("").await.unwrap(), []);
    join(&env, &[a, b]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_on_new_buckets_agree() {
    let env = Env::seeded(1);
    let list = buckets::<3>(&env);
    let joined = join_all((0..5).map(|_| Striped::join(&env, list.to_vec()))).await;
    assert!(joined.iter().all(Result::is_ok));
}
