#include "tools/replay/logged_inputs.hpp"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "base/hash.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "module/module.hpp"
#include "module/schema/json.hpp"
#include "module/stored_file.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"
#include "tools/replay/commits.hpp"
#include "tools/replay/narrator.hpp"

namespace tandem {
namespace {

namespace fs = std::filesystem;

class Journals {
public:
    explicit Journals(WallTime since) : since_(since) {}

    void read(const fs::path& data) {
        storage::for_each_logged_entry(data, [&](const Entry& entry) {
            Start& start = starts_[entry.shard];
            start = std::min(start, {entry.position.index, entry.time});
            ends_[entry.shard] = std::max(ends_[entry.shard], entry.position);
            if (entry.previous_term != entry.position.term)
                term_bases_[{entry.shard, entry.position}] = {entry.previous_term, entry.position.index - 1};
            if (entry.time >= since_) {
                events_.try_emplace({entry.time, entry.shard, entry.position}, entry.events);
            } else {
                for_each_input_in(entry.events, [&](const Logged& logged) { earlier_.insert(logged.identity()); });
            }
        });
        const MapPtr map = decode_map(read_journaled_map(data));
        if (!map) return;
        for (const std::string& name : map->modules.known) {
            const auto file = modules_.contains(name) ? std::nullopt : read_stored_module(data / "modules", name);
            if (file) modules_.emplace(name, Module::load(copy_to_memory(*file)));
        }
    }

    [[nodiscard]] WallTime complete_from() const {
        WallTime from = since_;
        for (const auto& [shard, start] : starts_) {
            if (start.index > LogIndex{1}) from = std::max(from, start.time);
        }
        return from;
    }

    void list(Commits commits, const std::function<void(std::string_view)>& say) {
        for (const auto& [shard, end] : ends_) commits.await(shard, end);
        for (const auto& [first, base] : term_bases_) {
            if (commits.covers(first.first, first.second)) commits.add(first.first, base);
        }
        // An input that one primary could not commit may have been sent again to the next, and is listed as of then.
        std::map<Identity, Copies> copies;
        std::map<std::string, Identity, std::less<>> latest_to;
        for_each_input(commits, [&](const Logged& logged) {
            Copies& own = copies[logged.identity()];
            const Identity before = std::exchange(latest_to[std::string(logged.input.process)], logged.identity());
            if (own.is_committed && logged.is_committed && before != logged.identity()) own.again_at = logged.time;
            own.is_committed |= logged.is_committed;
        });
        for_each_input(commits, [&](const Logged& logged) {
            const auto unlisted = copies.find(logged.identity());
            if (unlisted == copies.end() || unlisted->second.is_committed != logged.is_committed) return;
            say(line_of(logged, unlisted->second.again_at));
            copies.erase(unlisted);
        });
    }

private:
    using Identity = std::uint64_t;

    struct Logged {
        request::Input input;
        ByteView caller;
        WallTime time;
        bool is_committed = false;

        // A refused input leaves its number or key free for another, so the message counts too.
        [[nodiscard]] Identity identity() const { return hash64(wire::encode(input)); }
    };

    struct Copies {
        bool is_committed = false;
        // When the last came, if other inputs to its process came between. It counts there if the first was refused.
        std::optional<WallTime> again_at;
    };

    void for_each_input_in(ByteView packed, const std::function<void(Logged)>& visit) {
        const auto on_request = [&](const event::Request& request) {
            wire::Reader payload(request.payload);
            if (payload.varint() != wire::tag_of<request::Any, request::Input>) return;
            const auto input = payload.get<request::Input>();
            InputNotes notes;
            if (!payload.ok() || !notes.read(payload.rest()) || input.message.empty()) return;
            if (!notes.producer.empty()) producers_.try_emplace(input.producer, notes.producer);
            visit({input, notes.caller});
        };
        wire::for_each_frame<event::Any>(unpack_events(packed, scratch_).value_or(""),
                                         wire::Overloaded{on_request, [](const auto& /*other*/) {}});
    }

    void for_each_input(const Commits& commits, const std::function<void(const Logged&)>& visit) {
        for (const auto& [place, packed] : events_) {
            const bool is_committed = commits.covers(std::get<ShardId>(place), std::get<Position>(place));
            for_each_input_in(packed, [&, time = std::get<WallTime>(place)](const Logged& logged) {
                visit({logged.input, logged.caller, time, is_committed});
            });
        }
    }

    struct Start {
        LogIndex index{~std::uint64_t{0}};
        WallTime time;
        friend auto operator<=>(const Start&, const Start&) = default;
    };

    // A producer's name is logged only with its first input to a process.
    [[nodiscard]] std::string line_of(const Logged& logged, std::optional<WallTime> again_at) const {
        const auto& [input, caller, time, is_committed] = logged;
        std::string line = fmt::format(R"({{"time":"{}","to":{},"message":{})", time_text(time),
                                       json_string(input.process), message_json(input.message));
        const auto reads_caller = [](const auto& named) { return named.second->schema().reads_caller(); };
        if (is_worth_showing(caller, std::ranges::any_of(modules_, reads_caller)))
            line += R"(,"caller":)" + json_string(caller);
        if (!is_committed) line += R"(,"uncertain":true)";
        if (earlier_.contains(logged.identity())) line += R"(,"sent_before":true)";
        if (again_at) line += fmt::format(R"(,"sent_again":"{}")", time_text(*again_at));
        if (input.seq == 0) return line + "}";
        const auto name = producers_.find(input.producer);
        return fmt::format(R"({},"producer":{},"seq":{}}})", line,
                           name == producers_.end() ? "null" : json_string(name->second), input.seq);
    }

    // A deploy may give an enumerator another number before the input is sent again.
    [[nodiscard]] std::string message_json(ByteView message) const {
        for (const auto& [name, module] : modules_) {
            Buffer json;
            if (!schema::message_with_names(module->schema(), message, json)) return std::string(json.view());
        }
        return "null";
    }

    WallTime since_;
    std::map<ShardId, Start> starts_;  // Each shard's earliest entry.
    std::map<ShardId, Position> ends_;
    // What the first entry of each term follows, the latest term first.
    std::map<std::pair<ShardId, Position>, Position, std::greater<>> term_bases_;
    // By time first, so that a process's inputs stay in order where its shard has split.
    std::map<std::tuple<WallTime, ShardId, Position>, std::string> events_;
    std::map<std::string, std::shared_ptr<const Module>> modules_;
    std::map<ProducerId, std::string> producers_;
    boost::unordered_flat_set<Identity> earlier_;  // Of the inputs that were logged before `since_`.
    Buffer scratch_;
};

}  // namespace

WallTime list_logged_inputs(const std::vector<fs::path>& data_folders, WallTime since,
                            const std::function<void(std::string_view)>& say) {
    Journals journals(since);
    for (const fs::path& data : data_folders) journals.read(data);
    journals.list(Commits(data_folders), say);
    return journals.complete_from();
}

}  // namespace tandem
