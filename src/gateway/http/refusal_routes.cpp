// Keeping, reading and acknowledging the refusals of a producer's inputs.
#include <fmt/format.h>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "gateway/consumers.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/routes.hpp"
#include "module/schema/json.hpp"
#include "protocol/refusal_queue.hpp"

namespace tandem::gateway {
namespace {

constexpr std::uint64_t refusal_quota_bytes = std::uint64_t{1} << 30U;
constexpr std::size_t refusal_page_bytes = std::size_t{4} << 20U;  // Of all shards together.
constexpr std::size_t least_refusal_page_bytes = 4096;
constexpr Stamp longest_lag_of_stamps = 1'000'000;

// Throws before the upgrade, when a shard of 0.6 would take the queue for a consumer.
std::string queue_in(const Exchange& exchange) {
    if (!exchange.services.calls().speaks(since::queued_refusals))
        throw Refusal("the cluster keeps refusals only after `tandem upgrade`", Status::conflict);
    return name_of_refusal_queue(producer_id(exchange.target.segments().at(2)));
}

std::string queue_prefix_of(const Grant& token) {
    return mark_of_queue_owner(owner_id(token.owner)) + (token.person ? std::string(only_own_inputs) : token.prefix);
}

// It changes with each restore and each recovery. A box of 0.7.0 would judge such an id as a consumer's.
std::optional<Issuer> issuer_of_refusals(const Map& map) {
    return map.protocol >= since::revived_refusals ? std::optional(issuer_of(map, {})) : std::nullopt;
}

void answer_no_queue(const Reply& reply) {
    reply.problem(Status::not_found, "the refusals of that producer are not kept for this token: PUT this path first");
}

// Each shard's first refusals.
class RefusalPages {
public:
    void take(const answer::Any& answer) {
        const auto* const page = std::get_if<answer::Backlog>(&answer);
        has_queue_ &= !std::holds_alternative<answer::NotFound>(answer);
        is_whole_ &= page != nullptr;
        if (page == nullptr) return;
        records_.append(page->records);
        through_ = std::min(through_, page->stop.value_or(StreamPosition::last_at(page->latest)));
        least_latest_ = std::min(least_latest_, page->latest);
        latest_ = std::max(latest_, page->latest);
    }

    [[nodiscard]] Stamp latest() const { return latest_; }
    // A shard with a slow clock, or one that has lost its count of restores, hides the others' refusals.
    [[nodiscard]] bool has_laggard() const { return is_whole_ && latest_ - least_latest_ > longest_lag_of_stamps; }

    void send(const Reply& reply, const Services& services, const std::string& queue) const {
        const Catalog& catalog = services.catalog;
        if (!has_queue_) return answer_no_queue(reply);
        if (!is_whole_) return reply.failure(Failure::unknown);
        Buffer body;
        body.append(R"({"refusals":[)");
        std::string_view separator;
        for (wire::Reader in(records_); !in.done();) {
            const auto record = in.get<KeptRecord>();
            const std::optional<QueuedRefusal> refusal = wire::decode<QueuedRefusal>(record.message);
            if (!refusal || record.position() > through_) continue;
            // Without its body, the input would be lost once it is acknowledged.
            if (!catalog.can_describe(refusal->input)) return reply.failure(Failure::unknown);
            body.append(std::exchange(separator, ","));
            append(record, *refusal, catalog, body);
        }
        body.append(R"(],"through":")");
        append_id(queue, {.position = through_, .issuer = issuer_of_refusals(services.map())}, body);
        body.append("\"}");
        reply.json(std::string(body.view()));
    }

private:
    static void append(const KeptRecord& record, const QueuedRefusal& refusal, const Catalog& catalog, Buffer& out) {
        out.append(R"({"process":)");
        schema::append_json_string(record.process, out);
        out.append(fmt::format(R"(,"seq":{},"cause":"{}","detail":)", record.number,
                               refusal.cause == QueuedRefusal::Cause::handler ? "handler" : "dropped"));
        schema::append_json_string(refusal.reason, out);
        const std::size_t brace = out.size();
        catalog.append_json(refusal.input, out);
        out.data()[brace] = ',';  // The message's members join the refusal's.
    }

    std::string records_;
    StreamPosition through_ = StreamPosition::last_at(~Stamp{0});  // No shard has another refusal up to here.
    Stamp least_latest_ = ~Stamp{0};
    Stamp latest_ = 0;
    bool has_queue_ = true;
    bool is_whole_ = true;
};

// `latest` is zero at first, and otherwise what the shards must catch up with.
void read_refusals(Services& services, const Reply& reply, const std::string& queue, const std::string& reach,
                   Stamp latest) {
    const std::vector<ShardId> shards = every_shard(services.calls());
    const auto page_bytes =
        static_cast<std::uint32_t>(std::max(least_refusal_page_bytes, refusal_page_bytes / shards.size()));
    const auto pages = std::make_shared<RefusalPages>();
    ask_shards(
        services.calls(), shards,
        request::ReadBacklog{.consumer = queue, .reach = reach, .latest = latest, .page_bytes = page_bytes},
        [pages](ShardId /*shard*/, const answer::Any& answer) { pages->take(answer); },
        [=, &services](const std::vector<ShardId>& silent) {
            if (!silent.empty()) return reply.failure(Failure::unknown);
            if (latest == 0 && pages->has_laggard())
                return read_refusals(services, reply, queue, reach, pages->latest());
            pages->send(reply, services, queue);
        });
}

}  // namespace

void keep_refusals(Exchange& exchange) {
    ConsumerSpec spec{queue_in(exchange), queue_prefix_of(exchange.token), {}, refusal_quota_bytes};
    if (!exchange.body.empty()) read_json_fields(exchange.body, {{"quota_bytes", &spec.quota_bytes, false}});
    if (spec.quota_bytes > refusal_quota_bytes)
        throw Refusal(fmt::format("quota_bytes: expected at most {}", refusal_quota_bytes));
    put_consumer(exchange.services, std::move(spec), {},
                 [reply = exchange.reply](const std::optional<Refusal>& refusal) {
                     if (!refusal) return reply.done("saved");
                     reply.problem(refusal->status() == Status::conflict ? Status::forbidden : refusal->status(),
                                   refusal->what());
                 });
}

void get_refusals(Exchange& exchange) {
    read_refusals(exchange.services, exchange.reply, queue_in(exchange), queue_prefix_of(exchange.token), 0);
}

void acknowledge_refusals(Exchange& exchange) {
    const std::string queue = queue_in(exchange);
    std::string through;
    read_json_fields(exchange.body, {{"through", &through}});
    Token reaching = exchange.token;
    reaching.prefix = queue_prefix_of(exchange.token);
    const Bookmark bookmark = required_bookmark(queue, through);
    if (bookmark.issuer && bookmark.issuer != issuer_of(exchange.services.map(), {}))
        throw Refusal("that id is from before a restore or a recovery: read the refusals again", Status::conflict);
    acknowledge(exchange.services, reaching, queue, {bookmark.position},
                [reply = exchange.reply](const std::optional<Refusal>& refusal) {
                    if (!refusal) return reply.done("acknowledged");
                    if (refusal->status() == Status::not_found) return answer_no_queue(reply);
                    reply.problem(refusal->status(), refusal->what());
                });
}

}  // namespace tandem::gateway
