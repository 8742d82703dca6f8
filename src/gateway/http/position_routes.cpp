// Reading and raising the position of a producer whose numbers run through all processes.
#include <fmt/format.h>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "cluster/map/branching.hpp"
#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/routes.hpp"
#include "protocol/expiring_producer.hpp"
#include "protocol/sender_limits.hpp"

namespace tandem::gateway {
namespace {

// Of all shards. The lowest is the position.
struct PositionsFound {
    std::uint64_t lowest = UINT64_MAX;
    std::uint64_t highest = 0;
    std::uint64_t furthest = 0;  // The highest number that any shard has taken, if that has been asked.
};
using OnPosition = std::function<void(PositionsFound)>;

// Changes whenever acknowledged inputs may have been undone: by a restore, a recovery or a blackout, in which the
// disks may have gone back.
std::string timeline_of(const Map& map) {
    return fmt::format("{:016x}", static_cast<std::uint64_t>(present_branch(map).id));
}

// Finds the shards' positions, or answers the client with why it cannot.
void ask_for_position(Calls& calls, const Reply& reply, const request::Any& request, OnPosition on_found,
                      const Consent& consent = {}, const std::function<bool()>& is_outdated = {}) {
    struct Findings {
        PositionsFound positions;
        std::optional<Refusal> refusal;
    };
    const auto found = std::make_shared<Findings>();
    const auto on_answer = [found](ShardId /*shard*/, const answer::Any& answer) {
        if (const auto* const position = std::get_if<answer::ProducersPosition>(&answer)) {
            found->positions = {std::min(found->positions.lowest, position->through),
                                std::max(found->positions.highest, position->through)};
        } else if (const auto* const refused = std::get_if<answer::Refused>(&answer)) {
            found->refusal = Refusal(std::string(refused->detail),
                                     is_denial(refused->detail) ? Status::forbidden : Status::bad_request);
        } else {
            found->refusal = Refusal(std::string(is_held), Status::service_unavailable);
        }
    };
    const auto on_end = [found, reply, on_found = std::move(on_found)](const std::vector<ShardId>& silent) {
        if (!silent.empty()) return reply.failure(Failure::unknown);
        if (found->refusal) return reply.problem(found->refusal->status(), found->refusal->what());
        on_found(found->positions);
    };
    const auto* const own = std::get_if<request::RaiseOwnPosition>(&request);
    const auto* const raise = own != nullptr ? &own->raise : std::get_if<request::RaisePosition>(&request);
    if (raise == nullptr) return ask_shards(calls, every_shard(calls), request, on_answer, on_end);
    command_shards(calls,
                   {.request = request,
                    .subject = raise->to.producer,
                    .consent = consent,
                    .is_outdated = is_outdated,
                    .shard_0_decides = own != nullptr,
                    .needs_shard_0 = own != nullptr},
                   on_answer, on_end);
}

// A token that names its messages speaks only for those, so it raises a position of its own. It may also rely on the
// one that all tokens of its prefix have, which is passed on here. For any other token, that is its own.
void with_shared_position(const Exchange& exchange, ProducerId producer,
                          const std::function<void(std::uint64_t own_reach, PositionsFound shared)>& go_on) {
    Calls& calls = exchange.services.calls();
    const std::uint64_t reach = reach_of(exchange.token);
    if (exchange.token.sender_limits.empty()) return go_on(reach, {0, 0});
    ask_for_position(calls, exchange.reply, request::ReadPosition{producer, reach},
                     std::bind_front(go_on, SenderLimits(exchange.token.sender_limits).own_reach(reach)));
}

// Answers with the higher of the token's two positions, or with 409 if that is below `wanted`.
OnPosition reporting(const Reply& reply, PositionsFound shared, std::uint64_t wanted, const std::string& headers = {}) {
    return [reply, shared, wanted, headers](PositionsFound own) {
        const std::uint64_t position = std::max(own.lowest, shared.lowest);
        const std::uint64_t highest = std::max(own.highest, shared.highest);
        std::string more = wanted == 0 && highest > position ? fmt::format(R"(,"highest":{})", highest) : "";
        if (own.furthest > position) more += fmt::format(R"(,"furthest":{})", own.furthest);
        if (position >= wanted)
            return reply.send({.body = fmt::format("{{\"position\":{}{}}}\n", position, more), .headers = headers});
        reply.problem(Status::conflict,
                      "the position is below `from`, or has not been read since a restore, a recovery or a blackout: "
                      "read it, and send again from where it is",
                      fmt::format(R"(,"position":{})", position));
    };
}

request::Any raising_by(const Grant& token, const Calls& calls, BranchId timeline,
                        const request::RaisePosition& raise) {
    if (!calls.speaks(since::owned_producers)) return raise;
    return request::RaiseOwnPosition{raise, reach_of(token), owner_id(token.owner), timeline};
}

// The position under this reach is 1 once some token that names its messages has one of its own.
std::uint64_t reach_of_claims(const Grant& token) {
    return hash64("claimed", reach_of(token));
}

// Zero would make a reader whose token has been changed take its name for new. Another token's position may be a lie.
void report_zero_unless_claimed(Calls& calls, const Reply& reply, const request::ReadPosition& claim,
                                const std::function<void()>& report) {
    ask_for_position(calls, reply, claim, [reply, report](PositionsFound claimed) {
        if (claimed.lowest == 0) return report();
        reply.problem(Status::conflict,
                      "this producer's position belongs to a token that names other messages. Use a token with the "
                      "same messages as that one, or raise this token's position to where that one is");
    });
}

OnPosition adding_furthest(Calls& calls, const Reply& reply, const request::ReadPosition& furthest, OnPosition go_on) {
    if (!calls.speaks(since::furthest_numbers)) return go_on;
    return [&calls, reply, furthest, go_on = std::move(go_on)](PositionsFound own) {
        ask_for_position(calls, reply, furthest, [own, go_on](PositionsFound found) {
            go_on({own.lowest, own.highest, found.highest});
        });
    };
}

}  // namespace

void get_position(Exchange& exchange) {
    const ProducerId producer = producer_id(exchange.target.segments().at(2));
    const request::ReadPosition claim{producer, reach_of_claims(exchange.token)};
    const Map& map = exchange.services.map();
    const std::string headers = fmt::format("Tandem-Timeline: {}\r\nTandem-Cluster: {:08x}\r\n", timeline_of(map),
                                            static_cast<std::uint32_t>(map.latest_origin()));
    const request::ReadPosition furthest{producer, reach_of_furthest(reach_of(exchange.token))};
    const auto read = [&calls = exchange.services.calls(), reply = exchange.reply, producer, claim, furthest, headers](
                          std::uint64_t reach, PositionsFound shared) {
        ask_for_position(calls, reply, request::ReadPosition{producer, reach}, [=, &calls](PositionsFound own) {
            const auto report =
                std::bind_front(adding_furthest(calls, reply, furthest, reporting(reply, shared, 0, headers)), own);
            if (own.lowest != 0 || shared.lowest != 0) return report();
            report_zero_unless_claimed(calls, reply, claim, report);
        });
    };
    with_shared_position(exchange, producer, read);
}

void raise_position(Exchange& exchange) {
    const std::string& name = exchange.target.segments().at(2);
    if (name.size() > longest_listed_producer || expiry_of_producer(name) != WallTime::max()) {
        throw Refusal(fmt::format("a producer with a position has a name of up to {} bytes, which does not expire",
                                  longest_listed_producer));
    }
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    read_json_fields(exchange.body, {{"from", &from}, {"to", &to}});
    if (to < from) throw Refusal("to: a position only rises");
    // `from` may have outlasted a loss of the inputs that followed it.
    const std::optional<std::string_view> theirs = exchange.header("Tandem-Timeline");
    // The bridge from Kafka, that of 0.6.1 too, stores numbers that count no inputs, and so hold on every timeline.
    const bool counts_no_inputs = theirs == "" && from == 0;
    if (!counts_no_inputs && theirs.value_or("").empty()) {
        throw Refusal(
            "this request did nothing. Send it with the header Tandem-Timeline that came with the position, "
            "so that the position cannot pass inputs which a restore or a recovery has undone",
            Status::precondition_required);
    }
    const BranchId timeline = present_branch(exchange.services.map()).id;
    const auto is_outdated = [&services = exchange.services, timeline] {
        return present_branch(services.map()).id != timeline;
    };
    if (!counts_no_inputs && theirs != timeline_of(exchange.services.map()))
        throw Refusal(
            "the cluster has had a restore, a recovery or a blackout: read the position, and send again from there",
            Status::conflict);
    const auto raise = [&calls = exchange.services.calls(), reply = exchange.reply, consent = exchange.reply.consent(),
                        name, from, to, timeline, is_outdated,
                        token = exchange.token](std::uint64_t reach, PositionsFound shared) {
        const request::RaisePosition request{{producer_id(name), reach, to}, from <= shared.lowest ? 0 : from, name};
        const OnPosition report = reporting(reply, shared, to);
        const auto claim_and_report = [=, &calls](PositionsFound own) {
            if (reach == reach_of(token) || from != 0 || own.lowest == 0) return report(own);
            const request::RaisePosition claim{{producer_id(name), reach_of_claims(token), 1}, 0, name};
            ask_for_position(calls, reply, raising_by(token, calls, timeline, claim),
                             [=](PositionsFound /*one*/) { report(own); });
        };
        ask_for_position(calls, reply, raising_by(token, calls, timeline, request), claim_and_report, consent,
                         is_outdated);
    };
    with_shared_position(exchange, producer_id(name), raise);
}

}  // namespace tandem::gateway
