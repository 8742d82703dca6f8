// Lists processes by merging what each shard has. Names are spread by hash, so a page has few from any one shard: each
// is first asked for a little more than its share, and only those that may hold more of the page are asked again.
#include <fmt/format.h>

#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/process_json.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "protocol/process_order.hpp"

namespace tandem::gateway {
namespace {

constexpr std::uint64_t default_limit = 100;

struct Query {
    std::string prefix;
    std::string after;
    bool parked_only = false;
    ProcessOrder order = ProcessOrder::name;
    std::uint32_t limit = 0;
    std::string reach;  // The token's prefix.
};

ProcessOrder order_named(std::string_view name) {
    if (name == "name") return ProcessOrder::name;
    if (name == "busy") return ProcessOrder::busiest;
    if (name == "events") return ProcessOrder::most_events;
    if (name == "cpu") return ProcessOrder::most_cpu;
    if (name == "memory") return ProcessOrder::most_memory;
    if (name == "mail") return ProcessOrder::most_mail;
    throw Refusal(fmt::format("sort: expected name, busy, events, cpu, memory or mail, got {}", excerpt(name)));
}

Query query_of(const Exchange& exchange) {
    const Target& target = exchange.target;
    const std::uint64_t limit = target.count("limit").value_or(default_limit);
    if (limit == 0 || limit > limits::listed_processes) {
        throw Refusal(fmt::format("limit: expected 1 to {}", limits::listed_processes));
    }
    Query query{exchange.prefix(),
                target.text("after").value_or(""),
                target.flag("parked").value_or(false),
                order_named(target.text("sort").value_or("name")),
                static_cast<std::uint32_t>(limit),
                exchange.token.prefix};
    if (!query.after.empty() && query.order != ProcessOrder::name) throw Refusal("after: pages only with sort=name");
    return query;
}

class Listing : public std::enable_shared_from_this<Listing> {
public:
    Listing(Services& services, Reply reply, Query query)
        : services_(services), reply_(std::move(reply)), query_(std::move(query)) {
        ++services_.listings;
    }

    void start() {
        found_.clear();
        shard_count_ = services_.calls().shard_count();
        std::vector<ShardId> shards = every_shard(services_.calls());
        silent_ = std::erase_if(shards, [&](ShardId shard) { return !services_.dispatcher.calls().primary(shard); });
        ask(shards, std::min(query_.limit, 4 + 3 * query_.limit / shard_count_));
    }

private:
    [[nodiscard]] bool comes_before(const ProcessSummary& one, const ProcessSummary& other) const {
        const auto weight = [&](const ProcessSummary& process) { return listing_weight(process, query_.order); };
        return weight(one) != weight(other) ? weight(one) > weight(other) : one.name < other.name;
    }

    void ask(const std::vector<ShardId>& shards, std::uint32_t each) {
        ask_shards(
            services_.calls(), shards,
            request::List{query_.prefix, query_.parked_only ? request::Listed::parked : request::Listed::shown,
                          query_.order, query_.after, each},
            [this](ShardId shard, const answer::Any& answer) {
                if (const auto* processes = std::get_if<answer::Processes>(&answer)) found_[shard] = *processes;
            },
            [self = shared_from_this(), each](const std::vector<ShardId>& silent) {
                self->silent_ += silent.size();
                self->on_round_done(each);
            });
    }

    void on_round_done(std::uint32_t each) {
        if (services_.calls().shard_count() != shard_count_) return start();  // A second round would miss a child.
        const std::vector<const ProcessSummary*> page = merged();
        std::vector<ShardId> may_have_more;
        for (const auto& [shard, found] : found_) {
            const std::vector<ProcessSummary>& processes = found.processes;
            if (processes.size() < each || each >= query_.limit) continue;
            if (page.size() < query_.limit || comes_before(processes.back(), *page.back()))
                may_have_more.push_back(shard);
        }
        if (may_have_more.empty()) return reply_with(page);
        ask(may_have_more, query_.limit);
    }

    [[nodiscard]] std::vector<const ProcessSummary*> merged() const {
        std::vector<const ProcessSummary*> all;
        for (const auto& [id, shard] : found_) {
            for (const ProcessSummary& process : shard.processes) all.push_back(&process);
        }
        const auto kept = std::min<std::ptrdiff_t>(query_.limit, std::ssize(all));
        std::ranges::partial_sort(all, all.begin() + kept,
                                  [&](const auto* one, const auto* other) { return comes_before(*one, *other); });
        all.erase(all.begin() + kept, all.end());
        return all;
    }

    void reply_with(const std::vector<const ProcessSummary*>& page) const {
        --services_.listings;
        std::uint64_t total = 0;
        for (const auto& [id, shard] : found_) total += shard.matching;
        Buffer body;
        body.append(R"({"processes":[)");
        for (std::size_t place = 0; place < page.size(); ++place) {
            body.append(place == 0 ? "{" : ",{");
            append_process_members(services_, *page[place], query_.reach, body);
            body.append("}");
        }
        body.append(fmt::format(R"(],"total":{},"silent_shards":{})", total, silent_));
        if (query_.order == ProcessOrder::name && page.size() == query_.limit && page.size() < total) {
            body.append(R"(,"next":)" + json_string(page.back()->name));
        }
        body.append("}\n");
        reply_.send({.body = body.view()});
    }

    Services& services_;
    Reply reply_;
    Query query_;
    std::uint32_t shard_count_ = 0;
    std::map<ShardId, answer::Processes> found_;
    std::size_t silent_ = 0;
};

}  // namespace

void list_processes(Exchange& exchange) {
    if (exchange.services.listings >= limits::listings) return exchange.reply.failure(Failure::busy);
    std::make_shared<Listing>(exchange.services, exchange.reply, query_of(exchange))->start();
}

}  // namespace tandem::gateway
