#include "bench/promotion_probe.hpp"

#include <algorithm>
#include <set>

namespace tandem::bench {
namespace {

ClientOptions away_from(const std::vector<bool>& harmed) {
    const auto sound_box = static_cast<std::size_t>(std::ranges::find(harmed, false) - harmed.begin());
    return {.patience = std::chrono::seconds(1), .first_endpoint = sound_box};
}

}  // namespace

PromotionProbe::PromotionProbe(const Access& access, const Placement& placement, const std::vector<bool>& harmed)
    : client_(access, away_from(harmed)) {
    std::set<ShardId> wanted;
    for (ShardId shard = 0; shard < placement.shards.size(); ++shard) {
        if (!placement.shards[shard].empty() && harmed[placement.shards[shard].front()]) wanted.insert(shard);
    }
    for (std::size_t number = 0; !wanted.empty(); ++number) {
        std::string process = "probe/" + std::to_string(number);
        if (wanted.erase(placement.shard_of(process)) != 0) processes_.push_back(std::move(process));
    }
}

void PromotionProbe::start() {
    asker_ = std::jthread([this](const std::stop_token& stop) { ask_all(stop); });
}

bool PromotionProbe::is_done() const {
    return answered_.wait_for(Duration{}) == std::future_status::ready;
}

std::optional<Instant> PromotionProbe::finish() {
    answered_.wait_for(std::chrono::seconds(10));
    return is_done() ? std::optional(answered_.get()) : std::nullopt;
}

void PromotionProbe::ask_all(const std::stop_token& stop) {
    for (const std::string& process : processes_) client_.follow(process, std::nullopt, [](const Record&) {});
    while (!stop.stop_requested()) {
        try {
            client_.flush();
            return last_answer_.set_value(steady_now());
        } catch (const ClientError&) {
            continue;  // The client's patience is short only so that a stop is noticed.
        }
    }
}

}  // namespace tandem::bench
