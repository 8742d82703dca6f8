// Reading and raising the position of a producer whose numbers run through all processes.
#include <fmt/format.h>

#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/routes.hpp"
#include "protocol/expiring_producer.hpp"

namespace tandem::gateway {
namespace {

// Answers with the lowest position of any shard, or with 409 if that is below `wanted`.
void report_position(const Exchange& exchange, const request::Any& request, std::uint64_t wanted) {
    Calls& calls = exchange.services.calls();
    if (!calls.speaks(protocol_of_0_6))
        throw Refusal("positions can be used only after `tandem upgrade`", Status::conflict);
    struct Findings {
        std::uint64_t lowest = UINT64_MAX;
        std::optional<Refusal> refusal;
    };
    const auto found = std::make_shared<Findings>();
    const auto on_answer = [found](ShardId /*shard*/, const answer::Any& answer) {
        if (const auto* const position = std::get_if<answer::ProducersPosition>(&answer)) {
            found->lowest = std::min(found->lowest, position->through);
        } else if (const auto* const refused = std::get_if<answer::Refused>(&answer)) {
            found->refusal = Refusal(std::string(refused->detail));
        } else {
            found->refusal = Refusal(std::string(is_held), Status::service_unavailable);
        }
    };
    const auto on_end = [found, wanted, reply = exchange.reply](const std::vector<ShardId>& silent) {
        if (!silent.empty()) return reply.failure(Failure::unknown);
        if (found->refusal) return reply.problem(found->refusal->status(), found->refusal->what());
        if (found->lowest >= wanted) return reply.json(fmt::format(R"({{"position":{}}})", found->lowest));
        reply.problem(Status::conflict, "the position is below `from`: send again from where it is",
                      fmt::format(R"(,"position":{})", found->lowest));
    };
    const auto* const raise = std::get_if<request::RaisePosition>(&request);
    if (raise == nullptr) return ask_shards(calls, every_shard(calls), request, on_answer, on_end);
    command_shards(calls,
                   {.request = request,
                    .subject = raise->to.producer,
                    .consent = exchange.reply.consent(),
                    .fenced_from = protocol_of_0_6_1},
                   on_answer, on_end);
}

}  // namespace

void get_position(Exchange& exchange) {
    const ProducerId producer = producer_id(exchange.target.segments().at(2));
    report_position(exchange, request::ReadPosition{producer, reach_of(exchange.token)}, 0);
}

void raise_position(Exchange& exchange) {
    const std::string& name = exchange.target.segments().at(2);
    if (name.size() > longest_listed_producer || expiry_of_producer(name) != WallTime::max()) {
        throw Refusal(fmt::format("a producer with a position has a name of up to {} bytes, which does not expire",
                                  longest_listed_producer));
    }
    request::RaisePosition raise{.to = {producer_id(name), reach_of(exchange.token)}, .name = name};
    read_json_fields(exchange.body, {{"from", &raise.from}, {"to", &raise.to.through}});
    if (raise.to.through < raise.from) throw Refusal("to: a position only rises");
    report_position(exchange, raise, raise.to.through);
}

}  // namespace tandem::gateway
