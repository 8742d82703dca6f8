#include "runtime/serve/erasing.hpp"

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "base/rare.hpp"
#include "protocol/bare_commands.hpp"
#include "runtime/consume/consumers.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/execute/mail_notes.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/serve/guards.hpp"
#include "runtime/serve/resume_tallies.hpp"

namespace tandem::runtime {
namespace {

// A process may have lived in any ancestor of its shard, and a child is born with all its parent's keys.
bool shares_ancestry(const Turn& turn, std::string_view process) {
    const Layout& layout = turn.layout();
    const auto own = static_cast<Point>(layout.range_of(turn.shard.id).from);
    return first_shard_at(own, layout.first_count()) == first_shard_at(point_of(process), layout.first_count());
}

bool has_logged_a_backup(const ShardState& shard) {
    return shard.was_restored || (shard.hold && shard.protocol >= since::erasures_while_held);
}

bool may_have_traces_of(const Turn& turn, std::string_view process) {
    const ShardState& shard = turn.shard;
    // A restore logs backlogs and nameless keys in every shard that overlaps the one that they came from.
    if (has_logged_a_backup(shard)) return true;
    return shares_ancestry(turn, process) || shard.keys.has_any_of(process);
}

// Returns whether it was running.
bool erase_record(Turn& turn, std::string_view name) {
    Process* const process = turn.shard.processes.find(name);
    if (process == nullptr) return false;
    const bool was_running = process->is_alive();
    if (was_running) kill_process(turn, *process);
    process->producers.forget_replies();
    process->producers.note_erasure();
    if (process->ties) process->ties->log = {};
    if (process->output) process->output->log.drop_records();
    turn.shard.has_expiring = true;
    turn.shard.processes.tidy(*process);
    return was_running;
}

// The hashes of the names are in order. Returns whether any of them was running.
bool erase_traces(Turn& turn, const std::vector<std::uint64_t>& hashes, bool tells_repeats) {
    ShardState& shard = turn.shard;
    const auto is_erased = [&](std::uint64_t hash) { return std::ranges::binary_search(hashes, hash); };
    if (shard.cuts) shard.cuts->end_all();
    turn.workspace.held_state = {};
    shard.residency.note_erasure();
    // A deploy's refusal can quote a state.
    shard.latest_check.reset();
    forget_tallied_refusals(shard);
    bool was_running = false;
    for (const std::uint64_t hash : hashes) {
        shard.keys.drop_replies(wire::Fixed64{hash}, tells_repeats);
        const std::string name(shard.processes.name_with_hash(hash));
        was_running |= !name.empty() && erase_record(turn, name);
    }
    keep_only_records_of(turn, [&](ByteView process) { return !is_erased(hash64(process)); });
    return was_running;
}

// No process can have this name, so no erasure drops what its keys hold.
constexpr std::string_view owner_of_erasures = "all erasures";

void keep_under_key(ShardState& shard, std::string_view owner, KeyId key, const auto& value) {
    shard.keys.add(owner, key, 0, "", shard.served());
    shard.keys.set_reply(owner, key.low, wire::encode(value));
}

// A restore can bring several shards' keys together. Only that of the process's own shard says that it was erased, so
// the others keep a different one, unless they have that already.
KeyId key_in_this_shard(const Turn& turn, const request::Erase& erase) {
    const ShardState& shard = turn.shard;
    const KeyId of_owner = key_of_erasure(erase.once);
    if (turn.shard_of(erase.name) == shard.id) return of_owner;
    if (shard.keys.contains(erase.name, of_owner)) return of_owner;
    return KeyId{wire::Fixed64{hash64("in another shard", static_cast<std::uint64_t>(of_owner.low))}};
}

struct KeptMark {
    ErasureMark mark;
    std::uint64_t restores = 0;  // Behind the log that the mark is in.
    WallTime made_at;
};

KeyId key_of_mark(const request::Erase& erase) {
    return KeyId{wire::Fixed64{hash64(erase.name, static_cast<std::uint64_t>(erase.once))}};
}

// Empty if the erasure with that key was carried out before protocol 10.
std::optional<KeptMark> find_kept_mark(const ShardState& shard, const request::Erase& erase) {
    return wire::decode<KeptMark>(shard.keys.reply(owner_of_erasures, key_of_mark(erase).low));
}

// Where the erasure with that key was carried out.
std::optional<ErasureMark> find_mark(const ShardState& shard, const request::Erase& erase) {
    const std::optional<KeptMark> kept = find_kept_mark(shard, erase);
    if (!kept) return std::nullopt;
    // One that came with a backup lies before all of this cluster's logs.
    return kept->restores == restores_behind(shard.era) ? kept->mark : ErasureMark{};
}

// A restore can merge a shard that took the erasure with one that missed it. Any but the process's own has only
// copies of its keys, so there the erasure is carried out once more.
bool has_carried_out(const Turn& turn, const request::Erase& erase, KeyId once) {
    const ShardState& shard = turn.shard;
    if (!shard.keys.contains(erase.name, once)) return false;
    if (!has_logged_a_backup(shard) || turn.shard_of(erase.name) == shard.id) return true;
    return find_mark(shard, erase).value_or(ErasureMark{}) != ErasureMark{};
}

void keep_mark(ShardState& shard, const request::Erase& erase, ErasureMark mark, WallTime made_at) {
    keep_under_key(shard, owner_of_erasures, key_of_mark(erase), KeptMark{mark, restores_behind(shard.era), made_at});
}

// With a digest, a later erasure leaves a notice in place of the key's reply, which so stays empty or not.
InputDigest digest_of_erasures() {
    return digest_from(hash64("erase"));
}

void keep_answer(ShardState& shard, std::string_view name, KeyId once, bool was_running) {
    shard.keys.add(name, once, digest_of_erasures(), was_running ? "was running" : "", shard.served());
}

bool found_it_running(const ShardState& shard, std::string_view name, KeyId once) {
    const std::optional<Key> use = shard.keys.find(name, once);
    return use && !use->reply.empty();
}

// The name may begin a new life before the erasure's client repeats it.
void put_key_back(ShardState& shard, const request::Erase& erase, ErasureMark mark, const ErasureKey& key) {
    if (shard.now - key.used_at > limits::key_age) return;  // Its client may by now mean a new erasure.
    keep_answer(shard, erase.name, key_of_erasure(erase.once), key.was_running);
    keep_mark(shard, erase, mark, key.used_at);
    if (key.is_bare) shard.keys.add(erase.name, key_of_bare(mark_of_bare_erasure), 0, "", shard.served());
}

bool owns(const Turn& turn, std::string_view name) {
    return is_process_name(name) && turn.shard_of(name) == turn.shard.id;
}

// A numbering at zero says who owns the producer before it: its `producer` is the OwnerId. Earlier releases pass over
// it, so every ledger keeps its format.
std::vector<ErasedNumbering> with_owners(const Producers& producers, std::span<const ErasedNumbering> erased) {
    std::vector<ErasedNumbering> listed;
    for (const ErasedNumbering& each : erased) {
        listed.push_back(each);
        if (const OwnerId owner = producers.owner(each.producer); owner != OwnerId::nobody)
            listed.push_back({.producer = wire::Fixed64{static_cast<std::uint64_t>(owner)}});
    }
    return listed;
}

void put_producers_back(const ShardState& shard, Producers& producers, std::span<const ErasedNumbering> listed) {
    for (auto each = listed.begin(); each != listed.end(); ++each) {
        if (each->seq <= producers.numbering(each->producer).seq) continue;
        const auto next = std::next(each);
        const OwnerId owner = next != listed.end() && next->seq == 0 ? static_cast<OwnerId>(next->producer)
                                                                     : producers.owner(each->producer);
        producers.put_back(*each);
        if (shard.protocol >= since::owners_in_ledgers && owner != OwnerId::nobody)
            producers.set_owner(each->producer, owner);
    }
}

void put_remains_back(Turn& turn, const Remains& remains, ErasureMark mark) {
    ShardState& shard = turn.shard;
    if (!owns(turn, remains.name)) return;
    if (remains.key) put_key_back(shard, {remains.name, remains.key->once}, mark, *remains.key);
    // Its producers may send the lost inputs again, as a bridge does by itself.
    if (remains.producers.empty()) return;
    Process& process = shard.processes.find_or_add(remains.name);
    put_producers_back(shard, process.producers, remains.producers);
    shard.processes.tidy(process);
}

// The time of a name's erasure is kept as one of its keys. A key lasts a day from its first use, so each hour has its
// own.
KeyId key_of_erasure_time(WallTime served) {
    const auto hour = static_cast<std::uint64_t>(served.time_since_epoch() / std::chrono::hours(1));
    return KeyId{wire::Fixed64{hash64("erased at", hour)}};
}

void note_erasure_time(ShardState& shard, std::string_view name) {
    const KeyId key = key_of_erasure_time(shard.served());
    for (const std::string_view owner : {name, owner_of_erasures}) keep_under_key(shard, owner, key, shard.now);
}

// Erases those of which this shard may have something again. Returns whether any was running.
bool repeat_lost_erasures(Turn& turn, const std::vector<ErasedProcess>& processes) {
    ShardState& shard = turn.shard;
    const Range own = turn.layout().range_of(shard.id);
    std::vector<std::uint64_t> hashes;
    std::vector<std::string> names;
    for (const ErasedProcess& process : processes) {
        // A process whose erasure is still in the log may have begun a new life. Of another shard's there are only
        // keys.
        if (process.mark <= shard.latest_erasure && own.contains(process.point)) continue;
        hashes.push_back(static_cast<std::uint64_t>(process.hash));
        if (std::string name(shard.processes.name_with_hash(hashes.back())); !name.empty())
            names.push_back(std::move(name));
    }
    std::ranges::sort(hashes);
    const bool was_running = erase_traces(turn, hashes, /*tells_repeats=*/true);
    for (const std::string& name : names) note_erasure_time(shard, name);
    return was_running;
}

// Whether the backup has the keys that this erasure left. A client may use a key again once it has expired.
bool came_before_backup(const ShardState& shard, const std::string& name, const ErasureKey& key) {
    const std::optional<KeptMark> kept = find_kept_mark(shard, {name, key.once});
    return kept && shard.keys.contains(name, key_of_erasure(key.once)) &&
           key.used_at - kept->made_at < erasure_shows_in_backups_for;
}

// By an earlier run of this restore, after which an admin may have begun a new life. `put_key_back` left it no key.
bool was_carried_out_too_late_for_its_key(const ShardState& shard, const std::string& name, const ErasureKey& key) {
    const std::optional<WallTime> erased_at = lately_erased_at(shard, name);
    return erased_at && *erased_at - key.used_at > limits::key_age;
}

}  // namespace

std::uint64_t erase_what_backup_has(Turn& turn, std::span<const LedgerEntry> entries) {
    ShardState& shard = turn.shard;
    std::vector<const Remains*> later;
    std::vector<std::uint64_t> own;
    std::vector<std::uint64_t> of_others;  // Of these there may be copies of keys.
    for (const auto& [process, remains] : entries) {
        if (!remains.key) continue;
        if (!owns(turn, remains.name)) {
            of_others.push_back(hash64(remains.name));
        } else if (!came_before_backup(shard, remains.name, *remains.key) &&
                   !was_carried_out_too_late_for_its_key(shard, remains.name, *remains.key)) {
            later.push_back(&remains);
            own.push_back(hash64(remains.name));
        }
    }
    std::ranges::sort(own);
    std::ranges::sort(of_others);
    own.erase(std::ranges::unique(own).begin(), own.end());
    const auto running = std::ranges::count_if(own, [&](std::uint64_t hash) {
        const std::string name(shard.processes.name_with_hash(hash));
        const Process* const process = name.empty() ? nullptr : shard.processes.find_to_read(name);
        return process != nullptr && process->is_alive();
    });
    if (!of_others.empty()) erase_traces(turn, of_others, /*tells_repeats=*/false);
    if (!own.empty()) erase_traces(turn, own, /*tells_repeats=*/true);
    for (const Remains* remains : later) {
        put_remains_back(turn, *remains, ErasureMark{});
        note_erasure_time(shard, remains->name);
    }
    return static_cast<std::uint64_t>(running);
}

// An erasure's key outlasts those of the inputs that it erased, and their numbers are marked for good.
std::vector<wire::Fixed64> find_erased_names(const ShardState& shard) {
    std::vector<wire::Fixed64> names = shard.keys.processes_that_had(digest_of_erasures());
    if (!shard.seen_in_restore.erased_producer) return names;
    shard.processes.peek_at_each([&](const Process& process) {
        if (!process.producers.erased_numberings().empty()) names.push_back(wire::Fixed64{hash64(process.name())});
    });
    return names;
}

std::optional<WallTime> lately_erased_at(const ShardState& shard, std::string_view name) {
    if (!shard.keys.has_any_of(name)) return std::nullopt;
    for (Duration ago{}; ago <= limits::key_age; ago += std::chrono::hours(1)) {
        const KeyId key = key_of_erasure_time(shard.served() - ago);
        if (const auto time = wire::decode<WallTime>(shard.keys.reply(name, key.low))) return time;
    }
    return std::nullopt;
}

bool has_lately_erased_any(const ShardState& shard) {
    return shard.keys.has_any_of(owner_of_erasures);
}

void kill_process(Turn& turn, Process& process) {
    // After a failure that came only on a replay, the mail begins with inputs that had been applied.
    std::uint64_t inputs = process.ties ? process.ties->inputs_in_mail : 0;
    const std::uint64_t dropped = turn.workspace.transcriber.settle_kill(process.name(), inputs);
    apply_all_notes(turn, process);
    turn.shard.killed_bytes += std::max<std::uint64_t>(process.audited_size, process.instance.last_saved_size());
    end_process(turn, process);
    tell_fate(turn.workspace.observer, process, Observer::Fate::killed);
    if (!process.ties) return;
    if (dropped != 0) {
        process.ties->mail.for_each([&](const Event& mail) {
            if (mail.cause == Cause::input && inputs-- <= dropped) note_dropped(turn, process, mail);
        });
    }
    turn.shard.killed_bytes += process.ties->mail_bytes;
    drop_mail(*process.ties);
    drop_messages_to_itself(turn, process);
    unpark(turn, process);
}

void serve_erase(Turn& turn, Subscriber client, const request::Erase& erase) {
    ShardState& shard = turn.shard;
    if (!is_process_name(erase.name)) return turn.answer(client, answer::Refused{explain_bad_name(nullptr, {})});
    if (!may_have_traces_of(turn, erase.name)) return turn.answer(client, answer::Done{});
    if (is_in_a_split(shard, turn.workspace)) {  // The child's half may hold the process.
        TANDEM_RARE("an erasure waits for a split");
        return turn.answer(client, answer::Busy{});
    }
    const KeyId once = key_in_this_shard(turn, erase);
    const ErasureMark here{shard.id, shard.position};
    const bool is_repeat = has_carried_out(turn, erase, once);
    // Such a key tells neither where its erasure lies in the log, nor whether a restore has brought it from a shard
    // that only saw that erasure begin.
    if (is_repeat && shard.protocol >= since::guarded_erasures && turn.shard_of(erase.name) == shard.id &&
        !find_kept_mark(shard, erase))
        return turn.answer(client, answer::Reused{});
    if (!is_repeat) {
        // Another shard's copies may be of a later life, so a restore must not take them for the erased ones.
        const bool tells_repeats = turn.shard_of(erase.name) == shard.id;
        const bool was_running = erase_traces(turn, {hash64(erase.name)}, tells_repeats);
        keep_answer(shard, erase.name, once, was_running);
        note_erasure_time(shard, erase.name);
        keep_mark(shard, erase, here, shard.now);
    }
    shard.latest_erasure = here;
    const answer::Erased erased{shard.position, found_it_running(shard, erase.name, once)};
    const std::optional<ErasureMark> earlier = is_repeat ? find_mark(shard, erase) : std::nullopt;
    earlier ? turn.answer(client, answer::ErasedEarlier{erased, *earlier}) : turn.answer(client, erased);
}

void serve_erase(Turn& turn, Subscriber client, const request::RepeatErasures& repeat) {
    ShardState& shard = turn.shard;
    const bool was_running = repeat_lost_erasures(turn, repeat.processes);
    shard.latest_erasure = {shard.id, shard.position};
    turn.answer(client, answer::Erased{shard.position, was_running});
}

void serve_erase(Turn& turn, Subscriber client, const request::RepeatEarlierErasures& repeat) {
    std::vector<ErasedProcess> processes;
    std::ranges::transform(repeat.entries, std::back_inserter(processes), &LedgerEntry::process);
    for (const LedgerEntry& entry : repeat.entries) {
        if (entry.process.mark > turn.shard.latest_erasure) put_remains_back(turn, entry.remains, entry.process.mark);
    }
    repeat_lost_erasures(turn, processes);
    turn.answer(client, answer::Done{});
}

Remains remains_of(ShardState& shard, const request::ReadRemains& read) {
    Remains remains{std::string(read.name)};
    if (const std::optional<KeptMark> kept = find_kept_mark(shard, {read.name, read.once}))
        remains.key =
            ErasureKey{read.once, kept->made_at, found_it_running(shard, read.name, key_of_erasure(read.once))};
    const Process* const process = shard.processes.find_to_read(read.name);
    if (process == nullptr) return remains;
    remains.producers = process->producers.erased_numberings();
    // Those that read a log, and so go back by themselves, have the highest numbers.
    std::ranges::stable_sort(remains.producers, std::greater(), &ErasedNumbering::seq);
    remains.producers.resize(std::min(remains.producers.size(), Remains::most_producers));
    if (shard.protocol >= since::owners_in_ledgers)
        remains.producers = with_owners(process->producers, remains.producers);
    return remains;
}

}  // namespace tandem::runtime
