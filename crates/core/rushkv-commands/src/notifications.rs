//! Keyspace notifications. They are derived from a command and its mutations, and only while a subscriber has asked for them.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use rushkv_types::WallTime;
use serde::{Deserialize, Serialize};

use crate::arguments::Keyword;
use crate::collection::encode_member_element;
use crate::command::Command;
use crate::mutation::{Change, Mutation};
use crate::publications::Publication;
use crate::stream::layout::StreamElement;
use crate::view::{Header, Key, Keyspace, View};

/// The channel of the events of one key is this and the key.
pub const KEYSPACE_PREFIX: &[u8] = b"__keyspace@0__:";
/// The channel of the keys of one event is this and its name.
pub const KEYEVENT_PREFIX: &[u8] = b"__keyevent@0__:";

/// The letters of `notify-keyspace-events`, in the order of their bits. `A` stands for the first ten.
const FLAG_LETTERS: &[u8] = b"g$lshzxetdnKE";
const ALL_CLASSES: u16 = (1 << 10) - 1;
/// The flags `K` and `E`.
const CHANNEL_FLAGS: u16 = 3 << 11;

/// A value of `notify-keyspace-events`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventFlags(u16);

impl EventFlags {
    fn from_letter(letter: u8) -> Option<Self> {
        let index = FLAG_LETTERS.iter().position(|&other| other == letter);
        index.map(|index| Self(1 << index)).or((letter == b'A').then_some(Self(ALL_CLASSES)))
    }

    /// Returns whether any notification is selected.
    pub fn is_enabled(self) -> bool {
        self.0 & CHANNEL_FLAGS != 0 && self.0 & !CHANNEL_FLAGS != 0
    }

    /// Returns whether all flags of `other` are set.
    pub fn contains_flags(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl FromStr for EventFlags {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.bytes().try_fold(Self(0), |flags, letter| match Self::from_letter(letter) {
            Some(flag) => Ok(Self(flags.0 | flag.0)),
            None => Err(format!("unsupported event class '{}'; use 'Ag$lshzxetdnKE'", letter.escape_ascii())),
        })
    }
}

impl fmt::Display for EventFlags {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (prefix, bits) =
            if self.0 & ALL_CLASSES == ALL_CLASSES { ("A", self.0 - ALL_CLASSES) } else { ("", self.0) };
        let letters = FLAG_LETTERS.iter().enumerate().filter(|(index, _)| bits & 1 << index != 0);
        write!(formatter, "{prefix}{}", letters.map(|(_, &letter)| char::from(letter)).collect::<String>())
    }
}

/// The letter of the class of an event, and its name.
type EventType = (u8, &'static str);

const CREATION: EventType = (b'n', "new");
const DELETION: EventType = (b'g', "del");
const NEW_DEADLINE: EventType = (b'g', "expire");
const EXPIRY: EventType = (b'x', "expired");
const NEW_CONSUMER: EventType = (b't', "xgroup-createconsumer");
const FIELD_EXPIRY: EventType = (b'h', "hexpired");

/// One change of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    event_type: EventType,
    pub(crate) key: Box<[u8]>,
}

impl Event {
    /// Yields the events of a key with `header` that is deleted because of its deadline, or that of its last field.
    pub fn iter_expiry_events<'a>(
        key: &'a [u8],
        header: &Header<'_>,
    ) -> impl Iterator<Item = Publication> + use<'a> {
        let has_key_expired = header.get_deadline() == header.expires_at;
        create_events(key, if has_key_expired { &[EXPIRY] } else { &[FIELD_EXPIRY, DELETION] })
    }

    /// Returns the event of the expired fields of a hash that keeps others.
    pub fn create_field_expiry(key: &[u8]) -> Publication {
        Publication::Event(Self { event_type: FIELD_EXPIRY, key: key.into() })
    }

    /// Returns the two messages of the event: the flags that select each, its channel and its payload.
    pub fn list_messages(&self) -> [(EventFlags, Vec<u8>, &[u8]); 2] {
        let (class, name) = (self.event_type.0, self.event_type.1.as_bytes());
        let combine = |letter| {
            EventFlags([class, letter].into_iter().flat_map(EventFlags::from_letter).map(|flag| flag.0).sum())
        };
        [
            (combine(b'K'), [KEYSPACE_PREFIX, &self.key].concat(), name),
            (combine(b'E'), [KEYEVENT_PREFIX, name].concat(), &self.key),
        ]
    }
}

/// What the mutations of one command do to one key.
#[derive(Clone, Copy, Default)]
struct Effect {
    is_deleted: bool,
    has_deadline: bool,
    has_deleted_element: bool,
    is_created: bool,
    has_written_element: bool,
    has_new_entry: bool,
    has_new_consumer: bool,
    has_fewer_members: bool,
    /// A `BITFIELD` whose writes have all failed has lengthened the string.
    has_only_padding: bool,
    /// That of the key or of a field.
    next_deadline: Option<WallTime>,
}

/// Returns the effect of `mutations` on each user key. `view` precedes them, and has what their command has read.
fn summarize_mutations<'a>(
    view: &dyn View,
    is_stream_command: bool,
    mutations: impl Iterator<Item = Mutation<'a>>,
) -> BTreeMap<&'a [u8], Effect> {
    let mut effects = BTreeMap::<_, Effect>::new();
    for Mutation { key, change } in mutations.filter(|mutation| mutation.key.keyspace == Keyspace::User) {
        let effect = effects.entry(key.name).or_default();
        match change {
            Change::PutHeader(header) => {
                (effect.is_deleted, effect.has_deadline) = (false, header.expires_at.is_some());
                effect.next_deadline = header.get_next_deadline();
                let former_count =
                    view.get_header(key).map(|former| former.map(|former| former.member_count));
                effect.is_created = matches!(former_count, Ok(None));
                effect.has_fewer_members =
                    matches!(former_count, Ok(Some(count)) if header.member_count < count);
            }
            Change::DeleteHeader => (effect.is_deleted, effect.next_deadline) = (true, None),
            Change::DeleteElement { .. } => effect.has_deleted_element = true,
            Change::PutElement { element, .. } => {
                effect.has_written_element = true;
                match StreamElement::decode_name(element).filter(|_| is_stream_command) {
                    Some(StreamElement::Entry(_)) => effect.has_new_entry = true,
                    Some(StreamElement::Consumer { .. }) => {
                        effect.has_new_consumer |= matches!(view.get_element(key, element), Ok(None))
                    }
                    _ => {}
                }
            }
            Change::ClearElements { .. } => {}
        }
    }
    effects
}

fn list_deadlines(effects: &BTreeMap<&[u8], Effect>) -> Vec<Publication> {
    effects
        .iter()
        .filter_map(|(&key, effect)| Some(Publication::Deadline(key.into(), effect.next_deadline?)))
        .collect()
}

fn create_events(key: &[u8], event_types: &[EventType]) -> impl Iterator<Item = Publication> {
    event_types.iter().map(move |&event_type| Publication::Event(Event { event_type, key: key.into() }))
}

/// Returns the events and deadlines of the `mutations` that have removed expired fields.
pub(crate) fn list_field_expiry_events<'a>(
    view: &dyn View,
    mutations: impl Iterator<Item = Mutation<'a>>,
) -> Vec<Publication> {
    let effects = summarize_mutations(view, false, mutations);
    let mut events = list_deadlines(&effects);
    for (key, effect) in effects {
        events.extend(create_events(key, &[FIELD_EXPIRY, DELETION][..1 + usize::from(effect.is_deleted)]));
    }
    events
}

/// Returns the events and deadlines of `command`, which has yielded `reply` and `mutations`. A script lists those of its calls itself.
pub(crate) fn list_command_events<'a>(
    mut command: Command<'a>,
    reply: &[u8],
    view: &dyn View,
    mutations: impl Iterator<Item = Mutation<'a>>,
) -> Vec<Publication> {
    while let Some(inner_command) = command.get_inner_command() {
        command = inner_command;
    }
    if command.spec.is_script {
        return Vec::new();
    }
    let mut effects = summarize_mutations(view, command.spec.name.starts_with('x'), mutations);
    let mut events = list_deadlines(&effects);
    let name = command.spec.name;
    add_implicit_effects(command, reply, view, &mut effects);
    let steps: Vec<_> = match describe_move(command).filter(|_| !effects.is_empty()) {
        Some(steps) => steps.map(|(key, event_type, is_source)| (key, Some((event_type, is_source)))).into(),
        None => command.get_keys().into_iter().map(|key| (key, None)).collect(),
    };
    // These replace their destination by a new key.
    if let ("rename" | "renamenx" | "copy", [_, (destination, _)]) = (name, &steps[..])
        && let Some(effect) = effects.get_mut(destination)
    {
        effect.is_created = false;
        events.extend(create_events(destination, &[CREATION]));
    }
    for (key, step) in steps {
        let Some(effect) = effects.get_mut(key) else { continue };
        let creation = std::mem::take(&mut effect.is_created).then_some(CREATION);
        let event_types = match step {
            Some((event_type, is_source)) => {
                [event_type, DELETION][..1 + usize::from(is_source && effect.is_deleted)].into()
            }
            None => describe_effect(command, *effect),
        };
        events.extend(create_events(key, creation.as_slice()).chain(create_events(key, &event_types)));
        // Only `MSET` writes a key as often as it names it.
        if step.is_none() && !name.starts_with("mset") {
            effects.remove(key);
        }
    }
    events
}

/// Adds what Valkey reports of `command` although its mutations do not show it.
fn add_implicit_effects<'a>(
    command: Command<'a>,
    reply: &[u8],
    view: &dyn View,
    effects: &mut BTreeMap<&'a [u8], Effect>,
) {
    let arguments = command.arguments;
    match command.spec.name {
        "ltrim" if matches!(view.get_header(Key::from_user(arguments[1])), Ok(Some(_))) => {
            effects.entry(arguments[1]).or_default();
        }
        "xgroup" if is_keyword(arguments[1], "setid") => _ = effects.entry(arguments[2]).or_default(),
        "bitfield" => {
            let is_write = |word: &&&[u8]| is_keyword(word, "set") || is_keyword(word, "incrby");
            let is_null = |line: &&[u8]| matches!(*line, b"$-1\r" | b"_\r");
            let has_failed = reply.split(|&byte| byte == b'\n').filter(is_null).count()
                == arguments[2..].iter().filter(is_write).count();
            effects.values_mut().for_each(|effect| effect.has_only_padding = has_failed);
        }
        // A field that is set to its value and its deadline has no mutation.
        "hsetex" => {
            let first_field = arguments[2..].iter().skip_while(|word| !is_keyword(word, "fields")).nth(2);
            let key = Key::from_user(arguments[1]);
            if let Some((effect, field)) = effects.get_mut(key.name).zip(first_field)
                && !(effect.has_written_element || effect.has_deleted_element)
            {
                effect.has_written_element =
                    matches!(view.get_element(key, &encode_member_element(field)), Ok(Some(_)));
            }
        }
        _ => {}
    }
}

fn is_keyword(argument: &[u8], keyword: &str) -> bool {
    argument.eq_ignore_ascii_case(keyword.as_bytes())
}

/// For a command that changes two keys differently, returns each key, its event, and whether `del` follows if it has become empty.
fn describe_move(command: Command<'_>) -> Option<[(&[u8], EventType, bool); 2]> {
    let [_, source, destination, rest @ ..] = command.arguments else { return None };
    let (is_left_pop, is_left_push) = match command.spec.name {
        "rename" | "renamenx" => {
            return Some([(source, (b'g', "rename_from"), false), (destination, (b'g', "rename_to"), false)]);
        }
        "smove" => return Some([(source, (b's', "srem"), true), (destination, (b's', "sadd"), false)]),
        "lmove" | "blmove" => (is_keyword(rest[0], "left"), is_keyword(rest[1], "left")),
        "rpoplpush" | "brpoplpush" => (false, true),
        _ => return None,
    };
    Some([
        (destination, (b'l', if is_left_push { "lpush" } else { "rpush" }), false),
        (source, (b'l', if is_left_pop { "lpop" } else { "rpop" }), true),
    ])
}

/// Returns the event of a `command` that removes members. A `del` follows if none remains.
fn describe_removal(command: Command<'_>, effect: Effect) -> Option<EventType> {
    let (name, arguments) = (command.spec.name, command.arguments);
    // The direction of a multi-key pop precedes only `COUNT` and its value.
    let has_direction = |keyword| {
        let has_count = arguments.len() > 2 && is_keyword(arguments[arguments.len() - 2], "count");
        is_keyword(arguments[arguments.len() - if has_count { 3 } else { 1 }], keyword)
    };
    match name {
        "hdel" | "hgetdel" => Some((b'h', "hdel")),
        "hexpire" | "hpexpire" | "hexpireat" | "hpexpireat" | "hgetex"
            if effect.is_deleted || effect.has_fewer_members =>
        {
            Some(FIELD_EXPIRY)
        }
        "srem" | "spop" => Some((b's', name)),
        "zrem" | "zpopmin" | "zpopmax" | "zremrangebyrank" | "zremrangebyscore" | "zremrangebylex" => {
            Some((b'z', name))
        }
        "bzpopmin" | "bzpopmax" => Some((b'z', &name[1..])),
        "zmpop" | "bzmpop" => Some((b'z', if has_direction("min") { "zpopmin" } else { "zpopmax" })),
        "lpop" | "rpop" | "lrem" | "ltrim" => Some((b'l', name)),
        "blpop" | "brpop" => Some((b'l', &name[1..])),
        "lmpop" | "blmpop" => Some((b'l', if has_direction("left") { "lpop" } else { "rpop" })),
        _ => None,
    }
}

/// Returns the events of a key on which `command` has had `effect`.
fn describe_effect(command: Command<'_>, effect: Effect) -> Vec<EventType> {
    let (name, arguments) = (command.spec.name, command.arguments);
    let has_option = |options: &[&[u8]], keywords: &[&str]| {
        options.iter().any(|option| keywords.iter().any(|keyword| is_keyword(option, keyword)))
    };
    let has_time_option = |options| has_option(options, &["ex", "px", "exat", "pxat"]);
    let removal = describe_removal(command, effect);
    if effect.is_deleted && matches!(name, "expire" | "pexpire" | "expireat" | "pexpireat" | "getex" | "set")
    {
        return vec![EXPIRY];
    }
    if name == "hsetex" && has_time_option(&arguments[2..arguments.len().min(5)]) {
        let removals =
            [(!effect.has_written_element).then_some(FIELD_EXPIRY), effect.is_deleted.then_some(DELETION)];
        return [(b'h', "hset"), (b'h', "hexpire")]
            .into_iter()
            .chain(removals.into_iter().flatten())
            .collect();
    }
    if removal.is_some() || effect.is_deleted {
        return removal.into_iter().chain(effect.is_deleted.then_some(DELETION)).collect();
    }
    match name {
        "setex" | "psetex" => vec![(b'$', "set"), NEW_DEADLINE],
        "set" if has_time_option(&arguments[3..]) => vec![(b'$', "set"), NEW_DEADLINE],
        "set" | "setnx" | "getset" | "mset" | "msetnx" | "bitop" => vec![(b'$', "set")],
        "incr" | "decr" | "incrby" | "decrby" => vec![(b'$', "incrby")],
        "incrbyfloat" | "append" | "setrange" | "setbit" => vec![(b'$', name)],
        "bitfield" if !effect.has_only_padding => vec![(b'$', "setbit")],
        "pfadd" | "pfmerge" => vec![(b'$', "pfadd")],
        "expire" | "pexpire" | "expireat" | "pexpireat" => vec![NEW_DEADLINE],
        "getex" | "persist" => vec![if effect.has_deadline { NEW_DEADLINE } else { (b'g', "persist") }],
        "copy" => vec![(b'g', "copy_to")],
        "restore" => vec![(b'g', name)],
        "hset" | "hmset" | "hsetnx" | "hsetex" => vec![(b'h', "hset")],
        "hincrby" | "hincrbyfloat" | "hpersist" => vec![(b'h', name)],
        "hgetex" if is_keyword(arguments[2], "persist") => vec![(b'h', "hpersist")],
        "hexpire" | "hpexpire" | "hexpireat" | "hpexpireat" | "hgetex" => vec![(b'h', "hexpire")],
        "sadd" | "sunionstore" | "sinterstore" | "sdiffstore" => vec![(b's', name)],
        "zadd"
            if has_option(
                arguments[2..].split(|word| word.iter().any(u8::is_ascii_digit)).next().unwrap_or_default(),
                &["incr"],
            ) =>
        {
            vec![(b'z', "zincr")]
        }
        "zincrby" => vec![(b'z', "zincr")],
        "zadd" | "zrangestore" | "zunionstore" | "zinterstore" | "zdiffstore" => vec![(b'z', name)],
        "lpush" | "rpush" | "lset" | "linsert" => vec![(b'l', name)],
        "lpushx" | "rpushx" => vec![(b'l', &name[..5])],
        "xadd" if effect.has_deleted_element || !effect.has_new_entry => vec![(b't', name), (b't', "xtrim")],
        "xadd" | "xtrim" | "xdel" | "xsetid" => vec![(b't', name)],
        "xreadgroup" | "xclaim" | "xautoclaim" if effect.has_new_consumer => vec![NEW_CONSUMER],
        "xgroup" => match Keyword::new(arguments[1]).as_bytes() {
            b"create" => vec![(b't', "xgroup-create")],
            b"createconsumer" => vec![NEW_CONSUMER],
            b"delconsumer" => vec![(b't', "xgroup-delconsumer")],
            b"destroy" => vec![(b't', "xgroup-destroy")],
            _ => vec![(b't', "xgroup-setid")],
        },
        _ => Vec::new(),
    }
}
