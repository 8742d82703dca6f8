#include "runtime/rig.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "base/protocol_11.hpp"
#include "runtime/flow/agenda.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/estate.hpp"

namespace tandem::rig {
namespace {

// The same whole snapshot with its processes by place, since those on disk are saved in the order in which they lie.
std::string in_order(ByteView snapshot) {
    if (snapshot.empty()) return {};
    const std::vector<runtime::Layer> layers = runtime::read_layers(snapshot);
    TANDEM_CHECK(layers.size() == 1);
    Buffer sorted;
    wire::put(sorted, runtime::snapshot_format, layers[0].head);
    std::map<std::uint64_t, ByteView> processes;
    const auto put_processes = [&] {
        for (const auto& [place, bytes] : std::exchange(processes, {})) sorted.append(bytes);
    };
    for (wire::Reader in(layers[0].records); !in.done();) {
        const ByteView rest = in.rest();
        const auto record = in.get<runtime::LayerRecord>();
        const ByteView bytes = rest.substr(0, rest.size() - in.rest().size());
        if (record.kind == runtime::RecordKind::process) {
            TANDEM_CHECK(processes.emplace(record.number, bytes).second);
        } else {
            put_processes();
            sorted.append(bytes);
        }
    }
    put_processes();
    return runtime::end_estate(std::move(sorted));
}

}  // namespace

std::string name_on(ShardId shard, int nth, std::string_view type) {
    for (int key = 0;; ++key) {
        std::string name = fmt::format("{}/{}", type, key);
        if (first_shard_of(name, shard_count) == shard && nth-- == 0) return name;
    }
}

std::vector<Report> reports_in(ByteView records) {
    std::vector<Report> reports;
    for (wire::Reader reader(records); !reader.done();) {
        reports.push_back(decode_message<Report>(reader.get<ByteView>()).value());
    }
    return reports;
}

template <class Order>
void Rig::order(NodeCore& node, const Order& order) {
    Buffer frames;
    Buffer reports;
    wire::put_frame<to_node::Any>(frames, order);
    TANDEM_CHECK(node.receive(frames.view(), reports) == frames.size());
    hear(reports.view(), &node == primary_.get());
    while (std::is_same_v<Order, to_node::Load> && node.has_backlog()) work(node);
}

void Rig::work(NodeCore& node) {
    Buffer reports;
    node.work(reports);
    hear(reports.view(), &node == primary_.get());
}

void Rig::finish_snapshots() {
    for (NodeCore* const node : {primary_.get(), backup_.get()}) {
        while (node->has_backlog()) work(*node);
    }
}

void Rig::keep_saving(ShardId id) {
    Saved& saved = saved_[id];
    work(*backup_);
    if (saved.bin || fault_ || saved.entries_to_wait-- > 0) return;
    saved.expected = snapshot_of(id, false);
    saved.entries_to_wait = saved.expected.size() / 2000;
    saved.bin = shelf_.take_bin();
    order(*backup_, to_node::TakeSnapshot{id, saved.bin->number(), true, saved.position});
}

void Rig::check_saved(const from_node::Snapshot& snapshot) {
    Saved& saved = saved_[snapshot.shard];
    if (snapshot.extends == Position{}) saved.layers.clear();
    saved.layers += saved.bin->view();
    saved.position = snapshot.position;
    if (loaded_and_saved(snapshot.shard, saved.layers) == saved.expected) return;
    divergences.push_back(
        fmt::format("a snapshot of shard {} in pieces is not the state that it began from", snapshot.shard));
}

std::string loaded_and_saved(ShardId shard, ByteView snapshot) {
    HeapShelf shelf;
    const BinPtr loaded = shelf.shelve(snapshot);
    const BinPtr saved = shelf.take_bin();
    NodeCore node({shard_count, {}, test_module, nullptr, &shelf});
    Buffer orders;
    Buffer reports;
    wire::put_frame<to_node::Any>(orders, to_node::Load{.shard = shard, .snapshot = loaded->contents()});
    wire::put_frame<to_node::Any>(orders, to_node::TakeSnapshot{shard, saved->number()});
    node.receive(orders.view(), reports);
    while (node.has_backlog()) node.work(reports);
    return std::string(saved->view());
}

Rig::Rig(ModuleHash first_module, Protocol protocol) : protocol_(protocol) {
    NodeOptions options{shard_count, first_module, test_module, handler_clock, &shelf_};
    options.handler_time = &handler_time();
    options.checks_indexes = true;
    primary_ = std::make_unique<NodeCore>(options);
    options.spill = {spill_file, 0, 1000};  // Unlike the other node's, since that must not make them differ.
    options.cold = {cold_file, 0, 64};      // Every process that can is on disk between any two entries.
    options.snapshots = {.piece_bytes = 64, .most_increments_percent = 2000};
    backup_ = std::make_unique<NodeCore>(options);
    for (ShardId shard = 0; shard < shard_count; ++shard) {
        replay(shard);
        begin_epoch(shard);
    }
}

void Rig::hear(ByteView reports, bool from_primary) {
    const wire::Overloaded on_report{
        [&](const from_node::Executed& executed) {
            TANDEM_CHECK(from_primary || executed.outputs.empty());
            take_outputs(executed.shard, executed.outputs);
            for (wire::Reader made(executed.transcripts); from_primary && !made.done();) {
                const auto [of, lines] = made.get<Transcript>();
                shards[executed.shard].transcripts.emplace(of, lines);
            }
        },
        [&](const from_node::Leading& leading) {
            Shard& shard = shards[leading.shard];
            shard.undelivered.clear();
            shard.last_sent_to.clear();
            shard.taken.clear();
            for (const auto& [from, highest] : leading.taken) shard.taken[from] = highest;
            take_outputs(leading.shard, leading.outputs);
            shard.sends_when_leading = shard.undelivered.size();
        },
        [&](const from_node::Wake& wake) {
            shards[wake.shard].wake = wake.at;
            shards[wake.shard].latest_wake = wake.latest;
            shards[wake.shard].agenda = wake.agenda;
            ++wakes;
        },
        [&](const from_node::Propose& propose) {
            if (!drops_notes) proposals_.emplace_back(propose.shard, propose.payload);
        },
        [&](const from_node::Snapshot& snapshot) {
            const BinPtr& saving = saved_[snapshot.shard].bin;
            if (saving && saving->number() == snapshot.state.bin) return check_saved(snapshot);
            last_snapshot_ = in_order({shelf_.map(snapshot.state).get(), snapshot.state.size});
        },
        [](const from_node::SnapshotDue&) {},
        [](const from_node::Changes&) {},
        [](const from_node::SnapshotWaits&) {},
        [](const from_node::Inherited&) {},
        [](const from_node::Divided&) {},
        [&](const from_node::ClockMoved& moved) { shards[moved.shard].clock_moved_to = moved.time; },
        [](const from_node::UnsealedCuts&) {},
        [](const from_node::WantsSplit&) {},
        [&](const from_node::BinReturned& returned) {
            for (Saved& saved : saved_) {
                if (saved.bin && saved.bin->number() == returned.bin) saved.bin.reset();
            }
        },
        [&](const from_node::EndedNames& names) { shards[names.shard].ended_names_bytes = names.bytes; },
        [](const from_node::RoomForKeys& /*room*/) {},
        [&](const from_node::Faulted& faulted) {
            fault_ = {faulted.shard, {faulted.step, std::string(faulted.reason)}};
        },
        [&](const from_node::Damaged& damaged) { divergences.emplace_back(damaged.detail); },
        [&](const from_node::Differs& differs) {
            if (!differs.detail.empty()) divergences.emplace_back(differs.detail);
        },
        [&](const from_node::Census& census) { shards[census.shard].census = census.types; },
    };
    TANDEM_CHECK(wire::for_each_frame<from_node::Any>(reports, on_report).empty());
}

void Rig::take_outputs(ShardId from, ByteView outputs) {
    Shard& shard = shards[from];
    const wire::Overloaded on_output{
        [&](const output::Send& send) {
            TANDEM_CHECK(shard.last_sent_to[send.to] < send.number);
            shard.last_sent_to[send.to] = send.number;
            shard.undelivered[{send.number, send.to}] = send.payload;
            shard.last_sent = std::max(shard.last_sent, send.number);
            shard.needs_confirmation = true;
        },
        [&](const output::Answer& answer) {
            heard.push_back({answer.id, answer.acknowledges, std::string(answer.payload)});
        },
        [](const output::Recall& /*recall*/) { TANDEM_CHECK(false); },
    };
    TANDEM_CHECK(wire::for_each_frame<output::Any>(outputs, on_output).empty());
}

void Rig::execute(NodeCore& node, ByteView entry) {
    const auto head = wire::Reader(entry).get<Entry>();
    const auto& transcripts = shards[head.shard].transcripts;
    to_node::Execute next{entry};
    if (const auto logged = transcripts.find(head.position.index); logged != transcripts.end())
        next.transcript = logged->second;
    order(node, next);
}

void Rig::append(ShardId id, ByteView events) {
    Shard& shard = shards[id];
    shard.position.index = shard.position.index + 1;
    shard.entries.push_back(wire::encode(Entry{id, shard.position, shard.position.term, now, events}));
    execute(*primary_, shard.entries.back());
    execute(*backup_, shard.entries.back());
    keep_saving(id);
    park_after_faults(id);
}

void Rig::restart(ShardId id) {
    replay(id);
    park_after_faults(id);
    settle();
}

void Rig::park_after_faults(ShardId id) {
    while (fault_) {
        Shard& shard = shards[id];
        faults.push_back(fault_->second.reason);
        shard.parks.push_back(std::exchange(fault_, std::nullopt)->second);
        replay(id);
    }
}

void Rig::replay(ShardId id) {
    const Shard& shard = shards[id];
    saved_[id].position = {};
    for (NodeCore* const node : {primary_.get(), backup_.get()}) {
        order(*node,
              to_node::Load{id, 0, shard.snapshot_position, shelf_.shelve(shard.snapshot)->contents(), shard.parks});
        for (const std::string& entry : shard.entries) execute(*node, entry);
    }
    order(*primary_, to_node::Lead{id, 0});
}

void Rig::begin_epoch(ShardId shard) {
    const Epoch epoch = next(epoch_of(shards[shard].position.term));
    shards[shard].position.term = term_of(epoch, 0);
    const wire::Fixed64 seed{static_cast<std::uint64_t>(epoch) * shard_count + shard};
    Buffer events;
    wire::put_frame<event::Any>(events, event::Begin{seed});
    wire::put_frame<event::Any>(events, event::UseProtocol{protocol_});
    append(shard, events.view());
    settle();
}

bool Rig::deliver_one() {
    for (ShardId from = 0; from < shard_count; ++from) {
        auto& undelivered = shards[from].undelivered;
        const auto send =
            std::ranges::find_if(undelivered, [&](auto& any) { return !stopped.contains(any.first.second); });
        if (send == undelivered.end()) continue;
        const auto taken = undelivered.extract(send);
        const auto [number, to] = taken.key();
        if (number <= shards[to].taken[from]) return true;
        shards[to].taken[from] = number;
        Buffer events;
        wire::put_frame<event::Any>(events, event::Message{from, number, taken.mapped()});
        append(to, events.view());
        return true;
    }
    return false;
}

void Rig::leak_one_parcel() {
    const std::set<ShardId> were_stopped = std::exchange(stopped, {});
    deliver_one();
    stopped = were_stopped;
}

void Rig::settle() {
    while (deliver_one()) {
    }
    while (!proposals_.empty()) {
        const auto [shard, payload] = std::move(proposals_.front());
        proposals_.pop_front();
        ++notes;
        log(shard, event::Note{payload});
    }
}

void Rig::confirm(ShardId id) {
    Shard& shard = shards[id];
    event::Confirmed confirmed{shard.last_sent, {}};
    std::set<ShardId> listed;
    for (const auto& [send, payload] : shard.undelivered) {
        const auto [number, to] = send;
        if (listed.insert(to).second) confirmed.lagging.push_back({to, number});
    }
    shard.needs_confirmation = !listed.empty();
    log(id, confirmed);
}

void Rig::pass(Duration time, Duration step) {
    for (const WallTime end = now + time; now < end;) {
        now = std::min(end, now + step);
        settle();
        for (ShardId id = 0; id < shard_count; ++id) {
            if (shards[id].needs_confirmation) confirm(id);
            if (shards[id].wake.value_or(WallTime::max()) <= now) tick(id);
        }
    }
}

void Rig::work_off() {
    const auto is_due = [&](const Shard& shard) {
        if (!shard.wake || *shard.wake <= now) return shard.wake.has_value();
        const std::optional<runtime::Agenda> agenda = wire::decode<runtime::Agenda>(shard.agenda);
        return protocol_ >= since::mailboxes && agenda && !agenda->backlogs.empty();
    };
    for (auto due = std::ranges::find_if(shards, is_due); due != shards.end();
         due = std::ranges::find_if(shards, is_due)) {
        now = std::max(now, *due->wake);
        tick(static_cast<ShardId>(due - shards.begin()));
    }
}

answer::Any Rig::ask(const request::Input& input, const InputNotes& notes) {
    Buffer payload;
    wire::put_frame<request::Any>(payload, input);
    notes.put(payload);
    return ask_encoded(first_shard_of(input.process, shard_count), payload.view());
}

answer::Any Rig::ask_encoded(ShardId shard, ByteView payload) {
    const std::size_t faults_before = faults.size();
    log(shard, event::Request{{}, ++last_id_, payload});
    const std::vector<answer::Any> answers = answers_to(last_id_);
    if (!answers.empty()) return answers.front();
    return faults.size() == faults_before ? answer::Done{} : ask_encoded(shard, payload);  // A gateway asks again.
}

std::vector<answer::Any> Rig::answers_to(std::uint64_t id) const {
    std::vector<answer::Any> answers;
    for (const Heard& answer : heard) {
        if (answer.id != id) continue;
        wire::for_each_frame<answer::Any>(answer.payload, [&](const auto& frame) { answers.emplace_back(frame); });
    }
    std::erase_if(answers, is<answer::Switched>);
    std::erase_if(answers, is<answer::NeedsPurge>);
    return answers;
}

ProcessSummary Rig::summary(std::string_view process) {
    return std::get<answer::State>(ask(request::Read{process, false})).process;
}

std::vector<Report> Rig::records(std::string_view process) {
    const auto subscribed = std::get<answer::Subscribed>(ask(request::Subscribe{process, 0}));
    ask(first_shard_of(process, shard_count), request::Unsubscribe{last_id_});
    return reports_in(subscribed.records);
}

std::string Rig::snapshot_of(ShardId shard, bool primary) {
    last_snapshot_.clear();
    const BinPtr bin = shelf_.take_bin();
    NodeCore& node = primary ? *primary_ : *backup_;
    order(node, to_node::TakeSnapshot{shard, bin->number()});
    while (node.has_backlog()) work(node);
    return last_snapshot_;
}

void Rig::reload_backup(ShardId id) {
    Shard& shard = shards[id];
    shard.snapshot = snapshot_of(id, false);
    shard.snapshot_position = shard.position;
    shard.entries.clear();
    shard.transcripts.clear();
    shard.parks.clear();
    saved_[id] = {shard.position, shard.snapshot};
    order(*backup_, to_node::Load{id, 0, shard.position, shelf_.shelve(shard.snapshot)->contents(), {}});
}

void Rig::go_back_to(ShardId id, LogIndex index) {
    Shard& shard = shards[id];
    shard.entries.resize(index - shard.snapshot_position.index);
    shard.position.index = index;
    shard.transcripts.erase(shard.transcripts.upper_bound(index), shard.transcripts.end());
    replay(id);
    begin_epoch(id);
}

void Rig::fail_over() {
    finish_snapshots();
    for (Saved& saved : saved_) saved = {};
    std::swap(primary_, backup_);
    for (ShardId shard = 0; shard < shard_count; ++shard) {
        shards[shard].wake.reset();
        order(*backup_, to_node::Follow{shard});
        order(*primary_, to_node::Lead{shard, 0});
    }
    for (ShardId shard = 0; shard < shard_count; ++shard) begin_epoch(shard);
}

}  // namespace tandem::rig
