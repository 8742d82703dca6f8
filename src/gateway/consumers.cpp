#include "gateway/consumers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "client/rest/stream_id.hpp"
#include "cluster/map/branching.hpp"
#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/text.hpp"
#include "gateway/limits.hpp"
#include "protocol/refusal_queue.hpp"

namespace tandem::gateway {
namespace {

namespace stream_id = rest::stream_id;

char* write_hex(char* at, std::uint64_t value, std::size_t digits) {
    constexpr std::string_view symbols = "0123456789abcdef";
    for (std::size_t place = digits; place-- > 0; value >>= 4U) at[place] = symbols[value & 0xFU];
    return at + digits;
}

// Leaves the value as it is if the digits are bad.
const char* read_hex(const char* at, auto& value, std::size_t digits) {
    std::from_chars(at, at + digits, value, 16);
    return at + digits;
}

// In a parent's place, a number from 1 to this says that the time is that of Bookmark::perhaps_seen. It is one more
// than the restores in that stamp. The rare parent with so low a name is left out.
constexpr std::uint64_t most_restores_in_a_stamp = std::numeric_limits<Stamp>::max() / stamps_per_restore + 1;

char* write_provenance(char* at, const Bookmark& bookmark) {
    auto [branch, parent, time] = *bookmark.provenance;
    if (const Stamp seen = bookmark.perhaps_seen; seen != 0) {
        parent = static_cast<std::uint32_t>(seen / stamps_per_restore + 1);
        time = WallTime(std::chrono::ceil<std::chrono::milliseconds>(Duration(seen % stamps_per_restore)));
    } else if (parent <= most_restores_in_a_stamp) {
        parent = 0;
    }
    at = write_hex(at, branch, stream_id::branch_digits);
    at = write_hex(at, parent, stream_id::branch_digits);
    const auto milliseconds = time.time_since_epoch() / std::chrono::milliseconds(1);
    return write_hex(at, static_cast<std::uint64_t>(milliseconds), stream_id::time_digits);
}

void read_provenance(const char* at, Bookmark& bookmark) {
    auto& [branch, parent, time] = bookmark.provenance.emplace();
    std::uint64_t milliseconds = 0;
    at = read_hex(at, branch, stream_id::branch_digits);
    at = read_hex(at, parent, stream_id::branch_digits);
    read_hex(at, milliseconds, stream_id::time_digits);
    time = WallTime(std::chrono::milliseconds(milliseconds));
    if (parent == 0 || parent > most_restores_in_a_stamp) return;
    bookmark.perhaps_seen = stamp_like((std::exchange(parent, 0) - 1) * stamps_per_restore, std::exchange(time, {}));
}

Refusal silent_shard() {
    return Refusal("a shard did not answer: send it again, to any box", Status::service_unavailable);
}

Refusal foreign_id() {
    return Refusal("that id is not part of this cluster's history", Status::conflict);
}

// `ask` puts the request to every shard. What some of them refuse still succeeds if `some_suffice`.
void change_everywhere(const auto& ask, OnChanged done, bool some_suffice = false) {
    struct Outcome {
        bool is_done_somewhere = false;
        std::optional<Refusal> refusal;
    };
    const auto outcome = std::make_shared<Outcome>();
    ask(
        [outcome](ShardId /*shard*/, const answer::Any& answer) {
            if (std::holds_alternative<answer::Done>(answer)) {
                outcome->is_done_somewhere = true;
            } else if (const auto* const refused = std::get_if<answer::Refused>(&answer)) {
                outcome->refusal = Refusal(std::string(refused->detail), Status::conflict);
            } else {
                outcome->refusal = no_such_consumer();
            }
        },
        [outcome, some_suffice, done = std::move(done)](const std::vector<ShardId>& silent) {
            if (!silent.empty()) {
                return done(silent_shard());
            }
            done(some_suffice && outcome->is_done_somewhere ? std::nullopt : outcome->refusal);
        });
}

struct CommandRules {
    bool shard_0_decides = false;  // As in Command.
    bool some_suffice = false;
};

void command_everywhere(Services& services, const request::Any& request, std::string_view consumer,
                        const Consent& consent, OnChanged done, CommandRules rules) {
    const auto ask = [&](const auto&... callbacks) {
        command_shards(services.calls(),
                       {.request = request,
                        .subject = wire::Fixed64{hash64(consumer)},
                        .consent = consent,
                        .shard_0_decides = rules.shard_0_decides},
                       callbacks...);
    };
    change_everywhere(ask, std::move(done), rules.some_suffice);
}

// For a request that does no harm if it comes late.
void ask_everywhere(Calls& calls, const request::Any& request, OnChanged done) {
    change_everywhere([&](const auto&... callbacks) { ask_shards(calls, every_shard(calls), request, callbacks...); },
                      std::move(done));
}

// Only the shards that own some of the part are waited for. The others are told for the day when the parts change.
void acknowledge_part(Calls& calls, const request::AcknowledgePart& request, OnChanged done) {
    const std::vector<ShardId> owners = owners_of(calls, request.part);
    std::vector<ShardId> others = every_shard(calls);
    // Calls to a stopped shard would pile up.
    std::erase_if(others,
                  [&](ShardId shard) { return std::ranges::binary_search(owners, shard) || !calls.in_touch(shard); });
    tell_shards(calls, others, request);
    change_everywhere([&](const auto&... callbacks) { ask_shards(calls, owners, request, callbacks...); },
                      std::move(done));
}

// What the shards say of the consumer, to judge an acknowledgement by.
class HistoryFindings {
public:
    void take(const Map& map, ShardId shard, const answer::Any& answer) {
        const std::optional<answer::FollowedOnBranch> found = followed_in(answer);
        if (!found) return;
        const answer::Followed& followed = found->noted.followed;
        by_shard_[shard] = {found->noted.shared_past, found->branch, found->branches};
        if (shard != 0) return;
        of_shard_0_ = {followed.page.latest / stamps_per_restore,
                       issuer_of(map, followed.birth),
                       followed.restored_birth,
                       followed.page.restored_from,
                       followed.page.latest,
                       found->noted.restored_recoveries,
                       accepted_losses_in(map)};
    }

    // Otherwise a change of branch is on its way, and the ends of the last one are not all known.
    [[nodiscard]] bool are_all_in(BranchId branch) const {
        return std::ranges::all_of(by_shard_, [&](const auto& each) { return each.second.branch == branch; });
    }

    // Empty if there is no such consumer.
    [[nodiscard]] std::optional<ConsumerHistory> for_part(const Layout& layout, std::optional<Range> part) const {
        std::optional<ConsumerHistory> here = of_shard_0_;
        if (!here) return here;
        // A part's stream may be ahead of shard 0. Its own shards refuse a position that they have not reached.
        if (part) here->reached = ~Stamp{0};
        here->shared_past = {by_shard_.at(0).shared_past.former_origin, ~Stamp{0}};
        const auto is_owner = [&](ShardId shard) { return !part || part->overlaps(layout.range_of(shard)); };
        // For an id of the present branch only shard 0 is asked, and perhaps its child. They then speak for all.
        const bool has_owner = std::ranges::any_of(by_shard_, [&](const auto& each) { return is_owner(each.first); });
        for (const auto& [shard, said] : by_shard_) {
            if (has_owner && !is_owner(shard)) continue;
            here->shared_past.narrow_to(said.shared_past);
            here->ancestry.add(said.branches);
        }
        return here;
    }

private:
    struct Said {
        SharedPast shared_past;
        BranchId branch{};
        LoggedBranches branches;
    };

    std::optional<ConsumerHistory> of_shard_0_;
    std::map<ShardId, Said> by_shard_;
};

}  // namespace

std::string checked_consumer_name(std::string_view name) {
    constexpr std::size_t longest = 64;
    const auto is_allowed = [](unsigned char each) {
        return std::isalnum(each) != 0 || each == '-' || each == '_' || each == '.';
    };
    if (name.empty() || name.size() > longest || !std::ranges::all_of(name, is_allowed)) {
        throw Refusal(
            fmt::format("a consumer's name is 1 to {} letters, digits, dots, hyphens or underscores", longest));
    }
    return std::string(name);
}

ConsumerPart checked_part(std::string consumer, const std::optional<std::string>& part) {
    constexpr std::uint64_t most_parts = 1024;
    if (!part) return {consumer, std::nullopt, consumer};
    const std::string expected =
        fmt::format("part: expected such as 0/4, of up to {} parts counted from 0", most_parts);
    std::string_view text = *part;
    if (text.find('/') == std::string_view::npos) throw Refusal(expected);
    const std::uint64_t place = parse_count(take_until(text, '/'), "part");
    const std::uint64_t count = parse_count(text, "part");
    if (place >= count || count > most_parts) throw Refusal(expected);
    std::string scope = fmt::format("{} {}/{}", consumer, place, count);
    return {std::move(consumer), stream_id::points_of_part(place, count), std::move(scope)};
}

void append_id(std::string_view consumer, Bookmark bookmark, Buffer& out) {
    char* const start = out.reserve(stream_id::all_digits);
    char* at = write_hex(start, bookmark.position.stamp, stream_id::stamp_digits);
    at = write_hex(at, bookmark.position.point, stream_id::point_digits);
    at = write_hex(at, bookmark.restores, stream_id::restores_digits);
    if (const std::optional<Issuer>& issuer = bookmark.issuer) {
        at = write_hex(at, issuer->cluster, stream_id::cluster_digits);
        at = write_hex(at, issuer->birth, stream_id::birth_digits);
        at = bookmark.provenance ? write_provenance(at, bookmark)
                                 : write_hex(at, issuer->recoveries, stream_id::recoveries_digits);
    }
    at = write_hex(at, hash64(ByteView(start, at), hash64(consumer)), stream_id::checksum_digits);
    out.grow(static_cast<std::size_t>(at - start));
}

std::optional<Bookmark> bookmark_of(std::string_view consumer, std::string_view id) {
    if (id.empty()) return std::nullopt;
    Bookmark bookmark;
    if (id.size() >= stream_id::digits_without_issuer) {
        const char* at = read_hex(id.data(), bookmark.position.stamp, stream_id::stamp_digits);
        at = read_hex(at, bookmark.position.point, stream_id::point_digits);
        at = read_hex(at, bookmark.restores, stream_id::restores_digits);
        if (id.size() == stream_id::all_digits || id.size() == stream_id::digits_of_0_6) {
            Issuer& issuer = bookmark.issuer.emplace();
            at = read_hex(at, issuer.cluster, stream_id::cluster_digits);
            at = read_hex(at, issuer.birth, stream_id::birth_digits);
            if (id.size() == stream_id::all_digits) {
                read_provenance(at, bookmark);
            } else {
                read_hex(at, issuer.recoveries, stream_id::recoveries_digits);
            }
        }
    }
    Buffer expected;
    append_id(consumer, bookmark, expected);
    if (expected.view() != id) throw Refusal(fmt::format("{} is not an id of this consumer's stream", excerpt(id)));
    return bookmark;
}

Bookmark required_bookmark(std::string_view consumer, std::string_view id) {
    if (const std::optional<Bookmark> bookmark = bookmark_of(consumer, id)) return *bookmark;
    throw Refusal("id: expected that of an event of this consumer's stream");
}

void check_filter(const Services& services, const Token& token, const ConsumerSpec& spec) {
    require_reach(token, spec.prefix);
    constexpr std::size_t longest_prefix = 1024;
    if (spec.prefix.size() > longest_prefix || !is_utf8(spec.prefix)) {
        throw Refusal(fmt::format("prefix: expected at most {} bytes of UTF-8", longest_prefix));
    }
    const schema::Schema* const schema = services.catalog.current();
    if (schema == nullptr) throw Refusal(no_code_yet);
    const auto matches = [&](const schema::Process& type) {
        const std::string start = type.name + '/';
        return start.starts_with(spec.prefix) || spec.prefix.starts_with(start);
    };
    if (std::ranges::none_of(schema->processes(), matches)) {
        std::string_view prefix = spec.prefix;
        throw Refusal("prefix: " + schema::explain_unknown_process(*schema, take_until(prefix, '/')));
    }
    for (const std::string& type : spec.types) {
        // An earlier module counts, or a reader could not repeat its PUT and reach the records that it has left.
        const auto has_it = [&](const std::string& module) {
            const schema::Schema* const known = services.catalog.find(hash_of_module(module));
            return known != nullptr && std::ranges::count(known->messages(), type, &schema::Message::name) != 0;
        };
        if (std::ranges::none_of(services.map().modules.known, has_it)) {
            throw Refusal(fmt::format("types: the module has no message named {}", excerpt(type)));
        }
    }
}

void put_consumer(Services& services, ConsumerSpec spec, const Consent& consent, OnChanged done) {
    std::ranges::sort(spec.types);
    spec.types.erase(std::ranges::unique(spec.types).begin(), spec.types.end());
    if (spec.is_transient) return ask_everywhere(services.calls(), request::PutConsumer{spec}, std::move(done));
    command_everywhere(services, request::PutConsumer{spec}, spec.name, consent, std::move(done),
                       {.shard_0_decides = true});
}

void acknowledge(Services& services, const Token& token, std::string_view consumer, const Bookmark& through,
                 OnChanged done, std::optional<Range> part) {
    Calls& calls = services.calls();
    const auto ask_all = [&calls, name = std::string(consumer), reach = token.prefix, through, done, part] {
        const request::Acknowledge whole{name, reach, through.position};
        part ? acknowledge_part(calls, {whole, *part}, done) : ask_everywhere(calls, whole, done);
    };
    if (consumer.starts_with(refusal_queue_name)) return ask_all();  // Its route has judged the id.
    if (!through.issuer) return done(foreign_id());
    const Issuer issuer = *through.issuer;
    const Map& map = services.map();
    const BranchId branch = map.since_11().branches.empty() ? BranchId{} : present_branch(map).id;
    const bool is_of_an_earlier_history =
        through.provenance ? through.provenance->branch != short_name_of(branch)
                           : issuer.cluster == static_cast<std::uint32_t>(map.since_10().former_origin);
    std::vector<ShardId> judges =
        is_of_an_earlier_history ? owners_of(calls, part.value_or(all_points)) : std::vector<ShardId>();
    if (judges.empty() || judges.front() != 0) judges.insert(judges.begin(), 0);
    const auto findings = std::make_shared<HistoryFindings>();
    const auto judge = [=, &calls, done = std::move(done)](const std::vector<ShardId>& silent) {
        // If shard 0 splits meanwhile, its child is asked too.
        if (is_of_an_earlier_history ? !silent.empty() : std::ranges::count(silent, 0) != 0)
            return done(silent_shard());
        if (through.provenance && !findings->are_all_in(branch)) return done(silent_shard());
        const std::optional<ConsumerHistory> here = findings->for_part(calls.layout(), part);
        if (!here) return done(no_such_consumer());
        if (standing_of(through, *here).is_position_good) return ask_all();
        // The records of an earlier consumer of that name have gone with it.
        const Issuer own = here->issuer.value_or(Issuer{});
        if (issuer.cluster == own.cluster && issuer.birth != own.birth) return done(std::nullopt);
        done(foreign_id());
    };
    ask_shards(
        calls, judges, request::FollowBacklog{{consumer, token.prefix}},
        [&services, findings](ShardId shard, const answer::Any& answer) {
            findings->take(services.map(), shard, answer);
        },
        judge);
}

void delete_consumer(Services& services, const Token& token, std::string_view consumer, const Consent& consent,
                     OnChanged done) {
    command_everywhere(services, request::DeleteConsumer{consumer, token.prefix}, consumer, consent, std::move(done),
                       {.some_suffice = true});
}

void require_room_for_reader(const Services& services) {
    if (services.dispatcher.backlog_readers() < limits::consumer_streams) return;
    throw Refusal("this box has too many streams of consumers or prefixes: try another", Status::too_many_requests);
}

std::shared_ptr<BacklogReader> start_reader(Services& services, const Token& token, std::string consumer,
                                            std::optional<Bookmark> after, BacklogSink& sink,
                                            std::optional<Range> part) {
    auto reader =
        std::make_shared<BacklogReader>(services.calls(), sink, std::move(consumer), token.prefix, after, part);
    services.dispatcher.add(reader);
    return reader;
}

Refusal explain_end(BacklogSink::End end) {
    if (end == BacklogSink::End::no_consumer) return no_such_consumer();
    return Refusal("this stream fell behind, and records that another reader has acknowledged are gone",
                   Status::conflict);
}

Refusal no_such_consumer() {
    return Refusal("there is no such consumer within the token's reach, or its PUT never succeeded", Status::not_found);
}

}  // namespace tandem::gateway
