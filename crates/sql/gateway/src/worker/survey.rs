//! Putting one question to every worker of every gateway: for `pg_stat_activity` and its like.
//!
//! A worker asks its own gateway's workers itself. The other gateways are asked by the first thread, which
//! is a member of the topology and so has connections to them. Nothing here knows what a question means.
//!
//! Invariant: a survey ends within [`GATEWAY_TIMEOUT`], and names every gateway that it has not fully heard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::{join, join_all};
use protocol::message::survey::Survey as Message;
use protocol::{Context, NodeId, Role, Time, Topology, codec, limits, timing};
use session::{Answer, Question, Survey};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::{Command, Crew};
use crate::connections::belongs_to;

/// A gateway that is frozen or cut off costs a survey this long. One that is dead refuses the connection.
const GATEWAY_TIMEOUT: Duration = timing::STEP_TIMEOUT;
/// Shorter, so that one stuck worker does not hide the sessions of the others.
const WORKER_TIMEOUT: Duration = GATEWAY_TIMEOUT.saturating_sub(timing::FAILURE_TIMEOUT);
/// When so many events wait for the first thread, whoever has another waits too.
const QUEUED_EVENTS: usize = limits::SHORT_QUEUE;
/// Any further question from another gateway is told at once that we cannot answer.
const MOST_BEING_ANSWERED: usize = 4096;

/// Which of the other gateways are asked.
pub enum Addressees {
    /// All that the first thread knows of. The survey is incomplete if its topology is older than this version.
    AllAsOf(u64),
    Only(Vec<NodeId>),
}

/// What the first thread is given to send.
pub enum Event {
    Ask { question: Question, whom: Addressees, asker: oneshot::Sender<Survey> },
    Reply(NodeId, Message),
}

pub fn channel() -> (mpsc::Sender<Event>, mpsc::Receiver<Event>) {
    mpsc::channel(QUEUED_EVENTS)
}

/// From any thread.
pub async fn ask_everyone(crew: &Crew, question: Question, whom: Addressees) -> Survey {
    let is_for_us = question.process_id().map(|process_id| belongs_to(process_id, crew.gateway));
    let here = async {
        if is_for_us == Some(false) { Survey::default() } else { ask_workers(crew, &question).await }
    };
    let elsewhere = async {
        if is_for_us == Some(true) {
            return Survey::default();
        }
        let (sender, survey) = oneshot::channel();
        // Either fails only while the process is stopping.
        let _ = crew.surveys.send(Event::Ask { question: question.clone(), whom, asker: sender }).await;
        survey.await.unwrap_or_default()
    };
    let (mut survey, others) = join(here, elsewhere).await;
    survey.answers.extend(others.answers);
    survey.silent.extend(others.silent);
    survey
}

async fn ask_workers(crew: &Crew, question: &Question) -> Survey {
    let ask = async |worker| {
        let (sender, answer) = oneshot::channel();
        crew.tell(worker, Command::Answer(question.clone(), sender)).await;
        answer.await.ok()
    };
    let replies =
        join_all((0..crew.workers()).map(|worker| tokio::time::timeout(WORKER_TIMEOUT, ask(worker))));
    let answers: Vec<Answer> = replies.await.into_iter().flatten().flatten().collect();
    let silent = Vec::from_iter((answers.len() < crew.workers()).then_some(crew.gateway));
    Survey { answers, silent }
}

/// The first thread's part: it carries questions and answers between gateways.
pub struct Surveyor {
    crew: Arc<Crew>,
    events: mpsc::Receiver<Event>,
    /// Each ends by its deadline, and each was begun by a connection that then waited for it.
    open: BTreeMap<u64, OpenSurvey>,
    being_answered: Arc<Semaphore>,
}

struct OpenSurvey {
    awaited: BTreeSet<NodeId>,
    deadline: Time,
    heard: Survey,
    asker: oneshot::Sender<Survey>,
}

impl Surveyor {
    pub fn new(crew: Arc<Crew>, events: mpsc::Receiver<Event>) -> Surveyor {
        Surveyor {
            crew,
            events,
            open: BTreeMap::new(),
            being_answered: Arc::new(Semaphore::new(MOST_BEING_ANSWERED)),
        }
    }

    pub fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            Message::Question { id, question } => {
                let (Ok(question), Ok(permit)) =
                    (codec::decode(&question), self.being_answered.clone().try_acquire_owned())
                else {
                    return context.send(from, reply(id, &[], false));
                };
                let crew = self.crew.clone();
                tokio::task::spawn_local(async move {
                    let Survey { answers, silent } = ask_workers(&crew, &question).await;
                    let _ =
                        crew.surveys.send(Event::Reply(from, reply(id, &answers, silent.is_empty()))).await;
                    drop(permit);
                });
            }
            Message::Answers { id, answers, are_all } => {
                if let (Some(survey), Ok(answers)) =
                    (self.open.get_mut(&id), codec::decode::<Vec<Answer>>(&answers))
                    && survey.awaited.remove(&from)
                {
                    survey.heard.answers.extend(answers);
                    survey.heard.silent.extend((!are_all).then_some(from));
                }
            }
        }
    }

    pub fn disconnected(&mut self, peer: NodeId) {
        for survey in self.open.values_mut() {
            survey.heard.silent.extend(survey.awaited.take(&peer));
        }
    }

    /// Returns when it wants its next turn.
    pub fn tick(&mut self, topology: &Topology, context: &mut Context) -> Time {
        let waker = context.waker.clone();
        while let Poll::Ready(Some(event)) =
            self.events.poll_recv(&mut std::task::Context::from_waker(&waker))
        {
            match event {
                Event::Ask { question, whom, asker } => self.begin(&question, whom, asker, topology, context),
                Event::Reply(to, message) => context.send(to, message),
            }
        }
        let is_over =
            |_: &u64, survey: &mut OpenSurvey| survey.awaited.is_empty() || survey.deadline <= context.now;
        for (_, OpenSurvey { awaited, mut heard, asker, .. }) in self.open.extract_if(.., is_over) {
            heard.silent.extend(awaited);
            // The statement may have been cancelled.
            let _ = asker.send(heard);
        }
        self.open.values().map(|survey| survey.deadline).fold(Time::NEVER, Time::min)
    }

    fn begin(
        &mut self,
        question: &Question,
        whom: Addressees,
        asker: oneshot::Sender<Survey>,
        topology: &Topology,
        context: &mut Context,
    ) {
        let (gateways, is_behind) = match whom {
            Addressees::AllAsOf(version) => {
                (topology.nodes_in(Role::Gateway).collect(), topology.version < version)
            }
            Addressees::Only(gateways) => (gateways, false),
        };
        let is_concerned = |&gateway: &NodeId| {
            gateway != context.me && question.process_id().is_none_or(|it| belongs_to(it, gateway))
        };
        let (awaited, unknown): (BTreeSet<_>, BTreeSet<_>) =
            gateways.into_iter().filter(is_concerned).partition(|it| topology.nodes.contains_key(it));
        let silent = Vec::from_iter(is_behind.then_some(context.me).into_iter().chain(unknown));
        let heard = Survey { answers: Vec::new(), silent };
        // At random, so that an answer to this gateway's last incarnation is not taken for one to this.
        let (id, question) = (rand::random(), bytes::Bytes::from(codec::encode(question)));
        for &gateway in &awaited {
            context.send(gateway, Message::Question { id, question: question.clone() });
        }
        let deadline = context.now + GATEWAY_TIMEOUT;
        self.open.insert(id, OpenSurvey { awaited, deadline, heard, asker });
    }
}

fn reply(id: u64, answers: &[Answer], are_all: bool) -> Message {
    Message::Answers { id, answers: codec::encode(&answers).into(), are_all }
}
