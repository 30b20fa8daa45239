use bytes::Bytes;

use super::*;
use crate::api::{BlobId, Mode, Profile};
use crate::job::entry::{Entry, Head, Kind, Mark};
use crate::job::plan::RunId;

const NOW: Duration = Duration::ZERO;

fn links(address: &str, incarnation: u64) -> Links {
    let (name, machine, engine) = Default::default();
    let profile = Profile {
        name,
        machine,
        address: address.into(),
        engine,
        threads: 1,
        memory: 1 << 30,
        disk: 0,
        role: Default::default(),
    };
    let links = Links::new(&Config::new(profile, Mode::Cluster { replicas: 3 }, incarnation));
    // As long on the wire as a real identity.
    Links { cluster: crate::codec::hash64(&[]), ..links }
}

fn blob(seed: u8, length: usize) -> (BlobId, Message) {
    let content: Bytes = (0..length).map(|at| (at % 251) as u8 ^ seed).collect();
    let id = BlobId::of(&content);
    (id, Message::KeepBlob(id, content, Default::default(), 0))
}

fn packets(links: &mut Links) -> Vec<Bytes> {
    let mut outputs = VecDeque::<Outgoing>::new();
    links.flush(NOW, Duration::ZERO, &mut outputs);
    outputs.into_iter().map(|output| output.packet).collect()
}

/// Gives the names that the delivered blobs really have.
fn deliver(to: &mut Links, packets: impl IntoIterator<Item = Bytes>) -> Vec<BlobId> {
    let messages = packets.into_iter().flat_map(|packet| to.receive(NOW, Packet::decode(packet).unwrap()));
    let name =
        |message| if let Message::KeepBlob(_, content, ..) = message { BlobId::of(&content) } else { unreachable!() };
    messages.map(name).collect()
}

#[test]
fn a_long_message_arrives_whole_a_window_at_a_time_whatever_the_order() {
    let (mut a, mut b, (id, message)) = (links("a", 1), links("b", 2), blob(0, 3 * BYTES_IN_FLIGHT_MAX + 1));
    a.send(NOW, &"b".into(), message);
    let mut arrived = Vec::new();
    while let flight @ [_, ..] = &packets(&mut a)[..] {
        assert!(arrived.is_empty() && packets(&mut a).is_empty());
        assert!(flight.iter().map(Bytes::len).sum::<usize>() < BYTES_IN_FLIGHT_MAX + FRAGMENT_BYTES);
        arrived = deliver(&mut b, flight.iter().rev().cloned());
        deliver(&mut a, packets(&mut b));
    }
    assert_eq!(arrived, [id]);
}

/// One node sends 2 MiB to each of 12 peers, of which some are frozen, through one queue. Gives the time until the
/// others have it all, and the longest that a packet queued.
fn send_through(bytes_per_second: f64, round_trip: Duration, frozen: u8) -> (Duration, Duration) {
    let name = |peer: u8| Address::from(peer.to_string());
    let mut all: Vec<Links> = (0..=12).map(|peer| links(&name(peer), peer.into())).collect();
    (1..=12).for_each(|peer| _ = all[0].send(NOW, &name(peer), blob(peer, 2 << 20).1));
    let (mut now, mut free_at, mut longest, mut missing) = (NOW, NOW, Duration::ZERO, 12 - usize::from(frozen));
    let mut travelling: Vec<(Duration, usize, Bytes)> = Vec::new();
    while missing > 0 {
        now += Duration::from_millis(1);
        for (_, to, packet) in travelling.extract_if(.., |(due, ..)| *due <= now) {
            missing -= all[to].receive(now, Packet::decode(packet).unwrap()).len();
        }
        for (from, links) in all.iter_mut().enumerate() {
            if now.as_millis().is_multiple_of(100) {
                links.tick(now, |_, _| None);
            }
            let mut outputs = VecDeque::<Outgoing>::new();
            links.flush(now, Duration::ZERO, &mut outputs);
            for Outgoing { to, packet, .. } in outputs {
                let (to, mut left): (usize, _) = (to.parse().unwrap(), now);
                if from == 0 {
                    free_at = free_at.max(now) + Duration::from_secs_f64(packet.len() as f64 / bytes_per_second);
                    (left, longest) = (free_at, longest.max(free_at - now));
                }
                travelling.extend((!(1..=frozen.into()).contains(&to)).then_some((left + round_trip / 2, to, packet)));
            }
        }
    }
    (now, longest)
}

#[test]
fn a_link_is_kept_full_and_its_queue_short() {
    let (millis, bytes) = (Duration::from_millis, f64::from(24 << 20));
    for (rate, round_trip, frozen) in [(1.25e6, 0, 0), (1.25e6, 300, 0), (1.25e6, 0, 4), (1e8, 0, 0), (1e8, 0, 4)] {
        let (took, longest) = send_through(rate, millis(round_trip), frozen);
        let at_best = Duration::from_secs_f64(bytes / rate);
        let case = format!("{rate} bytes a second, {round_trip} ms, {frozen} frozen: {took:?}, queued {longest:?}");
        assert!(took < at_best.mul_f64(1.1) + millis(100 + 6 * round_trip) && longest < millis(400), "{case}");
    }
}

#[test]
fn a_message_is_sent_again_only_once_it_is_known_to_be_lost() {
    let (mut a, mut b, (id, message)) = (links("a", 1), links("b", 2), blob(0, 2 * SMALL_BYTES));
    assert!(a.send(NOW, &"b".into(), message.clone()) > 0);
    let _lost = packets(&mut a);
    assert_eq!(a.send(NOW, &"b".into(), message.clone()), 0);

    a.tick(Duration::from_secs(1), |_, _| None);
    assert_eq!(deliver(&mut b, packets(&mut a)), []);
    b.tick(Duration::from_secs(1), |_, _| None);
    deliver(&mut a, packets(&mut b));
    a.send(NOW, &"b".into(), message);
    assert_eq!(deliver(&mut b, packets(&mut a)), [id]);
}

#[test]
fn a_peer_that_does_not_answer_can_fill_only_half_of_the_queue() {
    let mut a = links("a", 1);
    let queued: usize = (0..64).map(|seed| a.send(NOW, &"stuck".into(), blob(seed, 1 << 20).1)).sum();
    assert!(queued > 0 && queued <= a.queue_bytes_max / 2 + (1 << 20));
    assert!((0..2).all(|seed| a.send(NOW, &"b".into(), blob(seed, 1 << 20).1) > 0));
}

#[test]
fn any_damage_to_a_packet_is_an_error() {
    let mut a = links("a", 1);
    a.send(NOW, &"b".into(), blob(0, 50).1);
    let packet = packets(&mut a).remove(0);
    for at in 0..packet.len() {
        let mut flipped = packet.to_vec();
        flipped[at] ^= 1 << (at % 8);
        assert!(Packet::decode(flipped.into()).is_err() && Packet::decode(packet.slice(..at)).is_err());
    }
}

/// The simulator's seeds 44815 and 58089: the rest of such a message was kept for two failure timeouts.
#[test]
fn a_message_that_has_lost_a_fragment_is_soon_dropped() {
    for lost in [1, 2] {
        let (mut a, mut b) = (links("a", 1), links("b", 2));
        a.send(NOW, &"b".into(), blob(0, 300_000).1);
        let mut number = 0;
        // The sender's clock is a little ahead, so that it probes and goes on.
        for _ in 0..100 {
            for packet in packets(&mut a) {
                if number != lost {
                    assert_eq!(deliver(&mut b, [packet]), []);
                }
                number += 1;
            }
            b.tick(NOW, |_, _| None);
            deliver(&mut a, packets(&mut b));
            a.tick(Duration::from_millis(300), |_, _| None);
        }
        assert!(a.queued_bytes == 0 && b.links.values().any(|link| !link.partial.is_empty()));
        b.tick(Duration::from_secs(1), |_, _| None);
        assert!(b.links.values().all(|link| link.partial.is_empty()));
    }
}

/// The simulator's seed 600258: in a recovery, nodes with empty disks know no members, and so pass nothing on.
#[test]
fn a_link_returns_to_the_direct_way_though_its_relay_passes_nothing_on() {
    let (mut a, mut b, (id, message)) = (links("a", 1), links("b", 2), blob(0, 50));
    let mended_at = 2 * a.timeout;
    let mut arrived = Vec::new();
    for step in 0..40 {
        let now = a.heartbeat * step;
        let mut outputs = VecDeque::<Outgoing>::new();
        a.send(now, &"b".into(), message.clone());
        // The trial of the direct way goes with this message, and never with the probe that the tick adds.
        a.flush(now, Duration::ZERO, &mut outputs);
        a.tick(now, |_, _| Some("relay".into()));
        a.flush(now, Duration::ZERO, &mut outputs);
        for output in outputs.drain(..).filter(|output| now >= mended_at && &*output.to == "b") {
            arrived.extend(b.receive(now, Packet::decode(output.packet).unwrap()));
        }
        b.tick(now, |_, _| None);
        b.flush(now, Duration::ZERO, &mut outputs);
        for output in outputs {
            a.receive(now, Packet::decode(output.packet).unwrap());
        }
    }
    assert!(matches!(arrived.first(), Some(Message::KeepBlob(first, ..)) if *first == id));
}

/// R23.
#[test]
fn a_queue_gives_back_the_room_of_a_burst() {
    let (mut a, mut b) = (links("a", 1), links("b", 2));
    for ticket in 0..1000 {
        a.send(NOW, &"b".into(), Message::Expired(ticket));
    }
    while let flight @ [_, ..] = &packets(&mut a)[..] {
        flight.iter().for_each(|packet| _ = b.receive(NOW, Packet::decode(packet.clone()).unwrap()));
        deliver(&mut a, packets(&mut b));
    }
    a.tick(NOW, |_, _| None);
    assert_eq!(a.links.values().map(|link| link.small.capacity()).max(), Some(16));
}

/// An entry of a job, which is as long as asked for and a few bytes.
fn entry(job: JobId, round: u32, length: usize) -> Message {
    let head = Head { since: round, round, kind: Kind::Plain, parent: 0, mark: Mark::default() };
    Message::Entry(RunId { job, attempt: 0 }.shard(0), Entry::new(head, &vec![0u8; length]))
}

/// R30.
#[test]
fn the_messages_of_a_forgotten_job_are_dropped_at_both_ends_and_no_others() {
    let (mut a, mut b, forgotten) = (links("a", 1), links("b", 2), JobId(1));
    for (job, round) in [(forgotten, 0), (forgotten, 1), (JobId(2), 0)] {
        assert!(a.send(NOW, &"b".into(), entry(job, round, 300_000)) > 0);
    }
    let mut arrived = Vec::new();
    while let flight @ [_, ..] = &packets(&mut a)[..] {
        arrived.extend(flight.iter().flat_map(|packet| b.receive(NOW, Packet::decode(packet.clone()).unwrap())));
        a.give_up_for(NOW, forgotten);
        b.tick(NOW, |_, _| None);
        deliver(&mut a, packets(&mut b));
    }
    assert_eq!(arrived.iter().map(Message::job).collect::<Vec<_>>(), [Some(JobId(2))]);
    b.tick(Duration::from_secs(1), |_, _| None);
    assert_eq!(a.queued_bytes, 0);
    assert!(a.links.values().chain(b.links.values()).all(Link::is_idle));
}

/// R72. The sender has yet to hear that the job is forgotten.
#[test]
fn a_receiver_drops_its_part_of_a_forgotten_jobs_message_at_once_and_no_other() {
    for (forgotten, expected) in [(JobId(1), vec![JobId(2)]), (JobId(3), vec![JobId(1), JobId(2)])] {
        let (mut a, mut b) = (links("a", 1), links("b", 2));
        for job in [JobId(1), JobId(2)] {
            assert!(a.send(NOW, &"b".into(), entry(job, 0, 300_000)) > 0);
        }
        let mut arrived = Vec::new();
        while let flight @ [_, ..] = &packets(&mut a)[..] {
            for packet in flight {
                arrived.extend(b.receive(NOW, Packet::decode(packet.clone()).unwrap()));
                b.give_up_for(NOW, forgotten);
            }
            b.tick(NOW, |_, _| None);
            deliver(&mut a, packets(&mut b));
        }
        assert_eq!(arrived.iter().filter_map(Message::job).collect::<Vec<_>>(), expected);
        assert!(b.links.values().all(Link::is_idle));
    }
}

/// How many round trips of 300 ms it takes to send 2 MiB over a link of any width, whose first was as long as `earlier`.
fn round_trips_after(earlier: Duration) -> usize {
    let (mut a, mut b, mut now) = (links("a", 1), links("b", 2), NOW);
    let pass = |from: &mut Links, to: &mut Links, now: &mut Duration, latency: Duration| {
        let mut outputs = VecDeque::<Outgoing>::new();
        from.tick(*now, |_, _| None);
        from.flush(*now, Duration::ZERO, &mut outputs);
        *now += latency;
        outputs.into_iter().flat_map(|output| to.receive(*now, Packet::decode(output.packet).unwrap())).count()
    };
    let mut send = |seed: u8, length: usize, round_trip: Duration| {
        a.send(now, &"b".into(), blob(seed, length).1);
        let completes = |_: &usize| {
            let arrived = pass(&mut a, &mut b, &mut now, round_trip / 2);
            pass(&mut b, &mut a, &mut now, round_trip / 2);
            arrived > 0
        };
        (1..10_000).find(completes).expect("it arrives")
    };
    let round_trip = Duration::from_millis(300);
    send(0, 10_000, earlier);
    send(1, 10_000, round_trip);
    send(2, 2 << 20, round_trip)
}

/// R31.
#[test]
fn a_link_that_has_become_long_is_about_as_quick_as_one_that_always_was() {
    let [always, lately] = [300, 1].map(|earlier| round_trips_after(Duration::from_millis(earlier)));
    assert!(lately <= 2 * always, "the link crawls: {lately} round trips, against {always}");
}

/// R31. The link is so thin that even the least windows of all peers queue for longer than they should.
#[test]
fn a_nodes_own_queue_does_not_pass_for_distance() {
    let (_, longest) = send_through(2.5e5, Duration::ZERO, 0);
    assert!(longest < Duration::from_millis(600), "a packet queued for {longest:?}");
}

/// R44. No later message shows the loss. Until the sender has come to the end, the receiver waits for it.
#[test]
fn a_message_that_has_lost_its_last_fragment_is_soon_dropped() {
    let (mut a, mut b) = (links("a", 1), links("b", 2));
    let has_partial = |links: &Links| links.links.values().any(|link| !link.partial.is_empty());
    a.send(NOW, &"b".into(), blob(0, 300_000).1);
    let mut flight = packets(&mut a);
    while a.queued_bytes > 0 {
        deliver(&mut b, flight);
        a.send(NOW, &"b".into(), Message::WantBlob(blob(0, 0).0));
        for packet in packets(&mut a) {
            b.receive(NOW, Packet::decode(packet).unwrap());
        }
        b.tick(Duration::from_secs(1), |_, _| None);
        assert!(has_partial(&b));
        deliver(&mut a, packets(&mut b));
        flight = packets(&mut a);
    }
    let _lost = flight.pop().expect("the last fragment is on its way");
    assert_eq!(deliver(&mut b, flight), []);

    a.tick(Duration::from_secs(1), |_, _| None);
    assert_eq!(deliver(&mut b, packets(&mut a)), []);
    assert!(has_partial(&b));
    b.tick(Duration::from_secs(1), |_, _| None);
    assert!(!has_partial(&b));
}
