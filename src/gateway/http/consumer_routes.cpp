// Making, listing, acknowledging and deleting consumers.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "control/backlog_json.hpp"
#include "gateway/consumers.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

std::string name_in(const Exchange& exchange) {
    return checked_consumer_name(exchange.target.segments().at(2));
}

OnChanged replying(const Exchange& exchange, std::string_view word) {
    return [reply = exchange.reply, word](const std::optional<Refusal>& refusal) {
        refusal ? reply.problem(refusal->status(), refusal->what()) : reply.done(word);
    };
}

std::uint64_t quota_in(std::string_view text) {
    constexpr std::uint64_t largest = std::uint64_t{1} << 50U;
    const std::uint64_t bytes = parse_count(text, "quota_bytes");
    if (bytes != 0 && bytes <= largest) return bytes;
    throw Refusal(fmt::format("quota_bytes: expected a number from 1 to {}", largest));
}

// Without those that the token does not reach.
void with_totals(const Exchange& exchange, std::function<void(const BacklogTotals&, WallTime now)> use) {
    const auto totals = std::make_shared<BacklogTotals>();
    Services& services = exchange.services;
    ask_shards(
        services.calls(), every_shard(services.calls()), request::ListConsumers{},
        [totals, reach = exchange.token.prefix](ShardId /*shard*/, const answer::Any& answer) {
            const auto* const found = std::get_if<answer::Backlogs>(&answer);
            if (found == nullptr) return;
            for (const BacklogSummary& part : found->backlogs) {
                if (part.spec.prefix.starts_with(reach)) (*totals)[part.spec.name].add(part);
            }
        },
        [&services, totals, use = std::move(use), reply = exchange.reply](const std::vector<ShardId>& silent) {
            if (silent.empty()) return use(*totals, services.control.now());
            reply.problem(Status::service_unavailable, "a shard did not answer, so the backlog is unknown: ask again");
        });
}

}  // namespace

void create_consumer(Exchange& exchange) {
    ConsumerSpec spec{.name = name_in(exchange)};
    RawJson quota;
    read_json_fields(exchange.body,
                     {{"prefix", &spec.prefix}, {"types", &spec.types, false}, {"quota_bytes", &quota, false}});
    if (!quota.text.empty()) spec.quota_bytes = quota_in(quota.text);
    if (!exchange.passes([&] { check_filter(exchange.services, exchange.token, spec); })) return;
    put_consumer(exchange.services, std::move(spec), exchange.reply.consent(), replying(exchange, "saved"));
}

void post_acknowledgement(Exchange& exchange) {
    std::string id;
    read_json_fields(exchange.body, {{"id", &id}});
    const ConsumerPart part = checked_part(name_in(exchange), exchange.target.text("part"));
    acknowledge(exchange.services, exchange.token, part.consumer, required_bookmark(part.scope, id),
                replying(exchange, "acknowledged"), part.range);
}

void remove_consumer(Exchange& exchange) {
    delete_consumer(exchange.services, exchange.token, name_in(exchange), exchange.reply.consent(),
                    replying(exchange, "deleted"));
}

void list_consumers(Exchange& exchange) {
    with_totals(exchange, [reply = exchange.reply](const BacklogTotals& totals, WallTime now) {
        reply.json(boost::json::serialize(boost::json::object{{"consumers", backlogs_json(totals, now)}}));
    });
}

void get_consumer(Exchange& exchange) {
    with_totals(exchange,
                [name = name_in(exchange), reply = exchange.reply](const BacklogTotals& totals, WallTime now) {
                    const auto found = totals.find(name);
                    if (found == totals.end()) return reply.problem(Status::not_found, no_such_consumer().what());
                    reply.json(boost::json::serialize(backlog_json(found->second, now)));
                });
}

}  // namespace tandem::gateway
