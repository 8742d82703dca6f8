// Listing producers, finding their next numbers, and forgetting them.
#include <fmt/format.h>

#include <charconv>

#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr std::size_t hash_digits = 16;

// For a producer whose name the shards do not have.
std::string name_by_hash(ProducerId producer) {
    return fmt::format("~{:0{}x}", static_cast<std::uint64_t>(producer), hash_digits);
}

// What looks like a hash may also be a name that a client chose, so it stands for both.
std::vector<ProducerId> producers_in_path(const Exchange& exchange) {
    const std::string& name = exchange.target.segments().at(2);
    std::uint64_t hash = 0;
    if (name.size() == 1 + hash_digits) std::from_chars(name.data() + 1, name.data() + name.size(), hash, 16);
    if (name != name_by_hash(ProducerId{hash})) return {producer_id(name)};
    return {producer_id(name), ProducerId{hash}};
}

// Counts among the gateway's listings for as long as it lives.
class ListingTurn {
public:
    explicit ListingTurn(Services& services) : count_(services.listings) {
        if (count_ >= limits::listings) {
            throw Refusal("too many listings are under way: ask again shortly", Status::too_many_requests);
        }
        ++count_;
    }
    ListingTurn(const ListingTurn&) = delete;
    ListingTurn& operator=(const ListingTurn&) = delete;
    ~ListingTurn() { --count_; }

private:
    std::size_t& count_;
};

void reply_that_a_shard_is_silent(const Reply& reply) {
    reply.problem(Status::service_unavailable, "a shard did not answer, so the list would be incomplete: ask again");
}

// Pages through every shard. The tag of a call is its shard, and above that its producer's place.
class NumbersListing final : public Caller, public std::enable_shared_from_this<NumbersListing> {
public:
    NumbersListing(const Exchange& exchange, std::string prefix)
        : turn_(exchange.services),
          calls_(exchange.services.calls()),
          reply_(exchange.reply),
          producers_(producers_in_path(exchange)),
          prefix_(std::move(prefix)) {}

    void start() {
        for (std::uint64_t place = 0; place < producers_.size(); ++place) {
            for (const ShardId shard : every_shard(calls_)) ask(place << 32U | shard, {});
        }
    }

    void ask(std::uint64_t tag, ByteView after) {
        ++waiting_;
        calls_.call(static_cast<ShardId>(tag), request::FindNumbers{prefix_, true, producers_[tag >> 32U], after},
                    shared_from_this(), tag);
    }

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        const auto* page = std::get_if<answer::Numbers>(&answer);
        if (page == nullptr) return on_failure(tag, Failure::unknown);
        for (const auto& [process, next] : page->numbers) {
            lines_.append(fmt::format("{{\"process\":{},\"next\":{}}}\n", json_string(process), next));
        }
        if (page->more) ask(tag, page->numbers.back().process);
        count_one();
    }

    void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override {
        is_whole_ = false;
        count_one();
    }

private:
    void count_one() {
        if (--waiting_ != 0) return;
        if (!is_whole_) return reply_that_a_shard_is_silent(reply_);
        reply_.send({.body = lines_.view(), .content_type = "application/x-ndjson"});
    }

    ListingTurn turn_;
    Calls& calls_;
    Reply reply_;
    std::vector<ProducerId> producers_;
    std::string prefix_;
    Buffer lines_;
    std::size_t waiting_ = 0;
    bool is_whole_ = true;
};

class ProducerTotals {
public:
    explicit ProducerTotals(Services& services) : turn_(services) {}

    void add(const answer::Producers& of_shard) {
        more_ = more_ || of_shard.more;
        for (const ProducerSummary& part : of_shard.producers) {
            ProducerSummary& total = totals_[part.id];
            total.id = part.id;
            if (total.name.empty()) total.name = part.name;
            total.processes += part.processes;
            total.bytes += part.bytes;
        }
    }

    [[nodiscard]] std::string json() const {
        std::vector<const ProducerSummary*> largest_first;
        largest_first.reserve(totals_.size());
        for (const auto& [id, total] : totals_) largest_first.push_back(&total);
        std::ranges::stable_sort(largest_first, std::greater(), &ProducerSummary::bytes);
        std::vector<std::string> items;
        items.reserve(totals_.size());
        for (const ProducerSummary* const total : largest_first) {
            items.push_back(fmt::format(R"({{"name":{},"processes":{},"bytes":{}}})",
                                        json_string(total->name.empty() ? name_by_hash(total->id) : total->name),
                                        total->processes, total->bytes));
        }
        return fmt::format(R"({{"producers":[{}],"more":{}}})", fmt::join(items, ","), more_);
    }

private:
    ListingTurn turn_;
    std::map<ProducerId, ProducerSummary> totals_;
    bool more_ = false;
};

// Of the first of the producers that the process knows.
void find_next_number(Calls& calls, const Reply& reply, const std::string& process, std::vector<ProducerId> producers) {
    const request::FindNumbers request{process, false, producers.front()};
    producers.erase(producers.begin());
    const auto on_answer = [&calls, reply, process, producers](const answer::Any& answer) {
        const auto* found = std::get_if<answer::Numbers>(&answer);
        if (found == nullptr) return reply.failure(Failure::unknown);
        if (found->numbers.empty() && !producers.empty()) return find_next_number(calls, reply, process, producers);
        reply.json(fmt::format(R"({{"next":{}}})", found->numbers.empty() ? 1 : found->numbers.front().next));
    };
    calls.call(calls.shard_of(process), request, caller_for(reply, on_answer));
}

void forget_each(Calls& calls, const Reply& reply, std::vector<Command> commands) {
    Command last = std::move(commands.back());
    commands.pop_back();
    const auto refusal = std::make_shared<std::string>();
    command_shards(
        calls, std::move(last),
        [refusal](ShardId /*shard*/, const answer::Any& answer) {
            if (const auto* refused = std::get_if<answer::Refused>(&answer)) *refusal = refused->detail;
        },
        [&calls, reply, commands, refusal](const std::vector<ShardId>& silent) {
            if (!refusal->empty()) return reply.problem(Status::bad_request, *refusal);
            if (!silent.empty()) return reply.failure(Failure::unknown);
            commands.empty() ? reply.done("forgotten") : forget_each(calls, reply, commands);
        });
}

}  // namespace

void list_producers(Exchange& exchange) {
    Calls& calls = exchange.services.calls();
    const auto totals = std::make_shared<ProducerTotals>(exchange.services);
    const request::ListProducersInSlices list{calls.unique_number()};
    ask_shards(
        calls, every_shard(calls), list,
        [totals](ShardId /*shard*/, const answer::Any& answer) {
            if (const auto* producers = std::get_if<answer::Producers>(&answer)) totals->add(*producers);
        },
        [totals, reply = exchange.reply](const std::vector<ShardId>& silent) {
            silent.empty() ? reply.json(totals->json()) : reply_that_a_shard_is_silent(reply);
        });
}

void get_producer(Exchange& exchange) {
    const std::optional<std::string> process = exchange.target.text("process");
    const std::optional<std::string> prefix = exchange.target.text("prefix");
    if (process && prefix) throw Refusal("give either process or prefix, not both");
    if (!process) {
        const std::string wanted = prefix ? *prefix : exchange.prefix();
        require_reach(exchange.token, wanted);
        return std::make_shared<NumbersListing>(exchange, wanted)->start();
    }
    checked_type_of(*process);
    require_reach(exchange.token, *process);
    find_next_number(exchange.services.calls(), exchange.reply, *process, producers_in_path(exchange));
}

void forget_producer(Exchange& exchange) {
    std::vector<Command> commands;
    for (const ProducerId producer : producers_in_path(exchange))
        commands.push_back({request::ForgetProducer{producer}, producer, exchange.reply.consent()});
    // If-Match has room only for the version of the command that is given first.
    if (commands.size() > 1 && exchange.names_version()) commands.front().consent.confirm = nullptr;
    forget_each(exchange.services.calls(), exchange.reply, std::move(commands));
}

}  // namespace tandem::gateway
