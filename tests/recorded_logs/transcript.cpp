#include "recorded_logs/transcript.hpp"

#include <fmt/format.h>

#include <map>

#include "base/os/file.hpp"
#include "replication/log/transcripts.hpp"
#include "runtime/deploy/module_folder.hpp"
#include "runtime/execute/transcriber.hpp"

namespace tandem::recorded {
namespace {

constexpr std::uint64_t entries_between_snapshots = 20;

NodeOptions options_for(const std::filesystem::path& cluster, NodeShelf& shelf) {
    const Start start = wire::decode<Start>(os::read_file(cluster / "start")).value();
    return {.shard_count = start.shard_count,
            .first_module = start.module,
            .modules = modules_for_debugging_in(cluster.parent_path() / "modules"),
            .shelf = &shelf};
}

std::uint64_t index_of(const Entry& entry) {
    return static_cast<std::uint64_t>(entry.position.index);
}

// Empty unless that log makes the child by a split in place.
ByteView log_through_split(ByteView log, ShardId child) {
    ByteView through;
    for_each_entry(log, [&](const Entry& /*entry*/, ByteView bytes) {
        for_each_event(bytes, [&](const event::Any& event) {
            const auto* const split = std::get_if<event::SplitInPlace>(&event);
            if (split != nullptr && split->child == child && through.empty()) through = {log.begin(), bytes.end()};
        });
    });
    return through;
}

// The logged transcripts in which the primary put work off by its clock, which no replay could work out. All other
// entries run without theirs, so that their records and replies are made anew and not adopted.
class TimedTranscripts {
public:
    explicit TimedTranscripts(ByteView log) {
        Transcripts logged;
        for_each_entry(log, [&](const Entry& entry, ByteView /*bytes*/) { logged.read(entry); });
        Buffer pieces;
        Buffer unpacked;
        for (LogIndex index{1}; index <= logged.logged_through(); index = index + 1) {
            const ByteView lines = logged.logged(index, pieces);
            const auto keep = [&] { timed_.try_emplace(index, lines); };
            wire::for_each_frame<runtime::line::Any>(
                unpack_events(lines, unpacked).value(),
                wire::Overloaded{[&](const runtime::line::Waits& /*wait*/) { keep(); },
                                 [&](const runtime::line::OutOfTime& /*end*/) { keep(); },
                                 [](const auto& /*follows from the entry*/) {}});
        }
    }

    [[nodiscard]] std::optional<ByteView> of(const Entry& entry) const {
        const auto found = timed_.find(entry.position.index);
        return found == timed_.end() ? std::nullopt : std::optional<ByteView>(found->second);
    }

private:
    std::map<LogIndex, std::string> timed_;
};

}  // namespace

void for_each_event(ByteView log, const std::function<void(const event::Any&)>& visit) {
    Buffer scratch;
    for_each_entry(log, [&](const Entry& entry, ByteView /*bytes*/) {
        wire::for_each_frame<event::Any>(unpack_events(entry.events, scratch).value(), visit);
    });
}

Transcriber::Transcriber(const std::filesystem::path& cluster, ShardId shard, ByteView log)
    : primary_(options_for(cluster, shelf_)), backup_(options_for(cluster, shelf_)), last_{.shard = shard} {
    load(cluster, shard, log);
    order(primary_, to_node::Lead{shard});
    const TimedTranscripts timed(log);
    for_each_entry(log, [&](const Entry& entry, ByteView /*bytes*/) { run(entry, timed.of(entry)); });
}

// The child of a split in place needs its half, so the nodes first run its parent's log up to there.
void Transcriber::load(const std::filesystem::path& cluster, ShardId shard, ByteView log) {
    to_node::Load load{.shard = shard};
    for_each_entry(log, [&](const Entry& entry, ByteView /*bytes*/) {
        if (auto park = park_in(entry)) load.parks.push_back(std::move(*park));
    });
    order_both(load);
    for (ShardId parent = 0; parent < shard; ++parent) {
        const std::string whole = os::read_file(cluster / fmt::format("{}.log", parent));
        const ByteView before = log_through_split(whole, shard);
        if (before.empty()) continue;
        this->load(cluster, parent, before);
        const TimedTranscripts timed(whole);
        for_each_entry(before, [&](const Entry& entry, ByteView bytes) {
            order_both(to_node::Execute{bytes, timed.of(entry)});
        });
        order_both(to_node::Bequeath{parent, shard, true});
    }
}

void Transcriber::run(const Entry& entry, std::optional<ByteView> to_follow) {
    const std::string bytes = wire::encode(entry);
    last_ = entry;
    last_.events = {};
    order_both(to_node::Execute{bytes, to_follow});
    if (index_of(entry) % entries_between_snapshots != 0 || snapshot_) return;
    snapshot_ = shelf_.take_bin();
    order(backup_, to_node::TakeSnapshot{entry.shard, snapshot_->number()});
}

void Transcriber::order_both(const to_node::Any& order) {
    for (NodeCore* const node : {&primary_, &backup_}) this->order(*node, order);
}

void Transcriber::order(NodeCore& node, const to_node::Any& order) {
    Buffer frames;
    Buffer reports;
    std::visit([&](const auto& frame) { wire::put_frame<to_node::Any>(frames, frame); }, order);
    node.receive(frames.view(), reports);
    while (node.has_backlog()) node.work(reports);
    hear(reports.view());
}

void Transcriber::hear(ByteView reports) {
    const auto fail = [&](ByteView why) {
        throw std::runtime_error(fmt::format("entry {} of shard {}: {}", index_of(last_), last_.shard, why));
    };
    wire::for_each_frame<from_node::Any>(
        reports, wire::Overloaded{[&](const from_node::Executed& executed) { write_outputs(executed.outputs); },
                                  [&](const from_node::Snapshot& /*taken*/) {
                                      write_line("snapshot", std::exchange(snapshot_, {})->view());
                                  },
                                  [&](const from_node::Wake& wake) { agenda_ = wake.agenda; },
                                  [&](const from_node::Faulted& faulted) { fail(faulted.reason); },
                                  [&](const from_node::Damaged& damaged) { fail(damaged.detail); },
                                  [&](const from_node::Differs& differs) { fail(differs.detail); },
                                  [](const auto& /*no other box sees it*/) {}});
}

// An answer's kind is its place in answer::Any.
void Transcriber::write_outputs(ByteView outputs) {
    const auto on_send = [&](const output::Send& send) {
        write_line(fmt::format("send {:x} to shard {}", send.number, send.to), send.payload);
    };
    const auto on_answer = [&](const output::Answer& answer) {
        write_line(fmt::format("{} of kind {} to request {:x}", answer.acknowledges ? "acknowledgement" : "answer",
                               wire::Reader(answer.payload).varint(), answer.id),
                   answer.payload);
    };
    const auto on_recall = [&](const output::Recall& recall) { write_line(fmt::format("recall {}", recall.to), {}); };
    wire::for_each_frame<output::Any>(
        outputs, wire::Overloaded{on_send, on_answer, on_recall, [&](const auto&) { write_line("a new output", {}); }});
}

void Transcriber::write_line(std::string_view what, ByteView bytes) {
    // Hashes do not compress, and a change shows in many lines.
    const auto short_hash = static_cast<std::uint16_t>(hash64(bytes));
    transcript_ += fmt::format("entry {}: {}, {} bytes, {:04x}\n", index_of(last_), what, bytes.size(), short_hash);
}

}  // namespace tandem::recorded
