//! The gRPC services of a node: Tidemark's own, health and reflection.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, future};
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_protocol::SCHEMA;
use tidemark_protocol::wire::tidemark_server::{SERVICE_NAME, Tidemark, TidemarkServer};
use tidemark_protocol::wire::{Replies, Reply, Request};
use tokio::sync::oneshot;
use tonic::body::Body;
use tonic::service::Routes;
use tonic::{Response, Status, Streaming};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use crate::Service;
use crate::body_buffer_limit::{Encoded, Inbound, Queued, encode};
use crate::constants::{HEALTH_POLL_INTERVAL, MAX_HEALTH_OR_REFLECTION_BYTES};
use crate::principal::{PrincipalStream, may_drop, revoked};
use crate::reply_size::size_in_memory;
use crate::server_stream::{answer, exchange_with, reply};

pub(crate) const HEALTH_PATH: &str = "/grpc.health.v1.Health/";
pub(crate) const REFLECTION_PATH: &str = "/grpc.reflection.";
pub(crate) const TIDEMARK_PATH: &str = "/tidemark.v1.Tidemark/";
const EMPTY_MESSAGE: &str = "\0\0\0\0\0";

pub(crate) fn routes(env: &Env, service: Arc<dyn Service>) -> Routes {
    let adapter = Adapter { env: env.clone(), service };
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(SCHEMA)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let sound = "the schema was compiled with the program";
    let (v1, alpha) = (reflection().build_v1(), reflection().build_v1alpha());
    Routes::new(TidemarkServer::new(adapter.clone()))
        .add_service(
            HealthServer::new(adapter).max_decoding_message_size(MAX_HEALTH_OR_REFLECTION_BYTES),
        )
        .add_service(v1.expect(sound).max_decoding_message_size(MAX_HEALTH_OR_REFLECTION_BYTES))
        .add_service(alpha.expect(sound).max_decoding_message_size(MAX_HEALTH_OR_REFLECTION_BYTES))
        .prepare()
}

#[derive(Clone)]
struct Adapter {
    env: Env,
    service: Arc<dyn Service>,
}

/// A call's messages, on their way past the library. It wants extensions that can be cloned.
#[derive(Clone)]
struct OwnMessages(Arc<PrincipalStream>, Arc<Mutex<Option<Inbound>>>);

/// For Tidemark's own service, which takes its messages from [`Inbound`]. The library is given an
/// empty one in their place.
pub(crate) fn with_own_messages(
    call: hyper::Request<Queued>,
    caller: Arc<PrincipalStream>,
) -> hyper::Request<Body> {
    let (mut head, body) = call.into_parts();
    let messages = Some(Inbound::new(body, caller.clone()));
    head.extensions.insert(OwnMessages(caller, Arc::new(messages.into())));
    hyper::Request::from_parts(head, Body::new(String::from(EMPTY_MESSAGE)))
}

fn own_messages<T>(call: tonic::Request<T>) -> Result<(Arc<PrincipalStream>, Inbound), Status> {
    let take = |OwnMessages(caller, it): &OwnMessages| Some((caller.clone(), it.lock().take()?));
    let taken = call.extensions().get().and_then(take);
    taken.ok_or_else(|| Status::unauthenticated("the call is not authenticated"))
}

/// A call's replies, on their way past the library.
#[derive(Clone)]
struct OwnReplies(Arc<Mutex<Option<Encoded>>>);

/// The library makes only the headers, and its `placeholder` is not sent.
fn respond<T>(
    placeholder: T,
    replies: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response<T> {
    let (mut response, replies) = (Response::new(placeholder), Encoded::Own(replies.boxed()));
    response.extensions_mut().insert(OwnReplies(Arc::new(Some(replies).into())));
    response
}

/// What to send in place of the response's body, if it is from Tidemark's own service.
pub(crate) fn own_replies(response: &mut hyper::Response<Body>) -> Option<Encoded> {
    response.extensions_mut().remove::<OwnReplies>()?.0.lock().take()
}

#[tonic::async_trait]
impl Tidemark for Adapter {
    type ExchangeStream = stream::Empty<Result<Replies, Status>>;

    async fn exchange(
        &self,
        call: tonic::Request<Streaming<Bytes>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        let (caller, messages) = own_messages(call)?;
        let is_heartbeat_due = messages.is_heartbeat_due.clone();
        // A malformed frame ends the requests. Its error follows the replies to those before it.
        let ((fail, failure), sender) = (oneshot::channel(), caller.clone());
        let requests = messages.map(move |message| sender.unpack(message?));
        let requests = requests.scan(Some(fail), |fail, batch| {
            future::ready(batch.map_err(|status| fail.take().map(|fail| fail.send(status))).ok())
        });
        let connection = caller.connection.clone();
        let mut replies = exchange_with(
            caller.env.clone(),
            self.service.session(),
            Some(caller),
            requests.boxed(),
        );
        // Requests are read while replies are polled, so a heartbeat needs no waker.
        let replies = stream::poll_fn(move |cx| match replies.poll_next_unpin(cx) {
            Poll::Pending if is_heartbeat_due.swap(false, Relaxed) => {
                Poll::Ready(Some(Default::default()))
            }
            polled => polled,
        });
        let failure =
            stream::once(failure).filter_map(|status| future::ready(status.ok().map(Err)));
        let replies = replies.map(move |unencoded| encode(&connection, &unencoded.0));
        Ok(respond(stream::empty(), replies.chain(failure)))
    }

    async fn call(&self, call: tonic::Request<Bytes>) -> Result<Response<Reply>, Status> {
        let (caller, messages) = own_messages(call)?;
        let request: Request = caller.unpack(messages.only().await?)?;
        // The token may have been revoked between the call's headers and its request.
        if caller.login.clone().revoked().now_or_never().is_some() {
            return Err(revoked());
        }
        let (id, may_drop) = (request.id, may_drop(&request, false));
        let (finish, finished) = oneshot::channel();
        let charges = (caller.charge_message(), caller.charge_request(request.entries()));
        let answer = answer(self.service.session(), Some(&caller), request, false);
        let connection = caller.connection.clone();
        caller.env.clone().detach(async move {
            let reply = reply(id, caller.finish(may_drop, answer, charges).await);
            let charge = caller.charge_reply(size_in_memory(&reply));
            drop(finish.send((reply, charge)));
        });
        let unencoded = finished.await.map_err(|_| Status::unavailable("the node is stopping"))?;
        let reply = stream::iter([unencoded]).map(move |it| encode(&connection, &it.0));
        Ok(respond(Reply::default(), reply))
    }
}

impl Adapter {
    fn health(&self, name: &str) -> HealthCheckResponse {
        let status = match name {
            "" | SERVICE_NAME if self.service.is_ready() => ServingStatus::Serving,
            "" | SERVICE_NAME => ServingStatus::NotServing,
            _ => ServingStatus::ServiceUnknown,
        };
        HealthCheckResponse { status: status.into() }
    }
}

#[tonic::async_trait]
impl Health for Adapter {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        call: tonic::Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        let health = self.health(&call.get_ref().service);
        if health.status() == ServingStatus::ServiceUnknown {
            return Err(Status::not_found("there is no such service"));
        }
        Ok(Response::new(health))
    }

    async fn watch(
        &self,
        call: tonic::Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let name = call.into_inner().service;
        let changes =
            stream::unfold((self.clone(), name, None), |(adapter, name, told)| async move {
                loop {
                    let health = adapter.health(&name);
                    if told != Some(health.status) {
                        let told = Some(health.status);
                        return Some((Ok(health), (adapter, name, told)));
                    }
                    adapter.env.sleep(HEALTH_POLL_INTERVAL).await;
                }
            });
        Ok(Response::new(changes.boxed()))
    }
}
