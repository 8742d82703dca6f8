// Lists the handlers that wait, by their processes' names. A shard reads only so many processes for one answer, so each
// is asked on from where it stopped, until all have passed the last name of the page.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <map>

#include "gateway/dispatch/fan_out.hpp"
#include "gateway/http/routes.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

constexpr std::uint64_t default_page_size = 100;
constexpr std::uint64_t oldest_ms = std::uint64_t{1} << 42U;

std::int64_t epoch_ms(WallTime time) {
    return time.time_since_epoch() / std::chrono::milliseconds(1);
}

json::object wait_json(const OpenWait& wait) {
    return {{"what", wait.what},
            {"until_ms", epoch_ms(wait.until)},
            {"failures", wait.failures},
            {"last_failure", wait.last_failure.empty() ? json::value() : json::value(wait.last_failure)}};
}

json::object waiting_json(const WaitingProcess& process) {
    json::array handlers;
    for (const WaitingHandler& handler : process.handlers) {
        json::array waits;
        for (const OpenWait& wait : handler.waits) waits.push_back(wait_json(wait));
        handlers.push_back({{"handler", handler.name},
                            {"began_ms", handler.began == WallTime{} ? json::value() : epoch_ms(handler.began)},
                            {"awaits", std::move(waits)}});
    }
    return {{"name", process.name}, {"waiting", process.count}, {"handlers", std::move(handlers)}};
}

class WaitingList : public std::enable_shared_from_this<WaitingList> {
public:
    explicit WaitingList(const Exchange& exchange)
        : services_(exchange.services),
          reply_(exchange.reply),
          prefix_(exchange.prefix()),
          after_(exchange.target.text("after").value_or("")),
          older_(std::chrono::milliseconds(std::min(exchange.target.count("older_ms").value_or(0), oldest_ms))),
          limit_(exchange.target.count("limit").value_or(default_page_size)) {
        if (limit_ == 0 || limit_ > limits::listed_processes)
            throw Refusal(fmt::format("limit: expected 1 to {}", limits::listed_processes));
    }

    void start() {
        ++services_.listings;
        ask_from_the_start();
    }

private:
    void ask_from_the_start() {
        shard_count_ = services_.calls().shard_count();
        silent_ = 0;
        found_.clear();
        cursors_.clear();
        for (const ShardId shard : every_shard(services_.calls())) cursors_[shard] = after_;
        go_on();
    }

    void go_on() {
        if (services_.calls().shard_count() != shard_count_) return ask_from_the_start();
        // One more than the page shows whether another follows.
        while (found_.size() > limit_ + 1) found_.erase(std::prev(found_.end()));
        if (found_.size() > limit_)
            std::erase_if(cursors_, [&](const auto& cursor) { return cursor.second >= found_.rbegin()->first; });
        if (cursors_.empty()) return send_page();
        const auto each = static_cast<std::uint32_t>(4 + 2 * limit_ / shard_count_);
        asked_ = cursors_.size();
        for (const auto& [shard, after] : std::exchange(cursors_, {})) {
            ask_shards(services_.calls(), {shard}, request::ListWaiting{prefix_, after, older_, each},
                       std::bind_front(&WaitingList::take, this),
                       [self = shared_from_this()](const std::vector<ShardId>& silent) {
                           self->silent_ += silent.size();
                           if (--self->asked_ == 0) self->go_on();
                       });
        }
    }

    void take(ShardId shard, const answer::Any& answer) {
        const auto* const page = std::get_if<answer::Waiting>(&answer);
        if (page == nullptr) return void(++silent_);
        now_ = std::max(now_, page->now);
        for (const WaitingProcess& process : page->processes) found_.emplace(process.name, process);
        if (!page->more_after.empty()) cursors_[shard] = page->more_after;
    }

    void send_page() {
        --services_.listings;
        json::object page{{"processes", json::array()}, {"now_ms", epoch_ms(now_)}, {"silent_shards", silent_}};
        if (found_.size() > limit_) {
            found_.erase(std::prev(found_.end()));
            page["next"] = found_.rbegin()->first;
        }
        for (const auto& [name, process] : found_) page["processes"].as_array().push_back(waiting_json(process));
        reply_.json(json::serialize(page));
    }

    Services& services_;
    Reply reply_;
    std::string prefix_;
    std::string after_;
    Duration older_;
    std::uint64_t limit_;
    std::uint32_t shard_count_ = 0;
    std::map<ShardId, std::string> cursors_;  // Of the shards that may have more of the page.
    std::map<std::string, WaitingProcess> found_;
    std::size_t asked_ = 0;
    std::size_t silent_ = 0;
    WallTime now_;
};

}  // namespace

void list_waiting(Exchange& exchange) {
    require_steering(exchange);
    if (exchange.services.listings >= limits::listings) return exchange.reply.failure(Failure::busy);
    std::make_shared<WaitingList>(exchange)->start();
}

}  // namespace tandem::gateway
