#include "gateway/sign_on/provider_watch.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/hash.hpp"
#include "gateway/sign_on/provider.hpp"

namespace tandem::gateway {
namespace {

constexpr std::size_t most_unknown_ids = 4096;
constexpr std::size_t most_waiting_for_provider = 4096;

}  // namespace

void ProviderWatch::tick() {
    const MapPtr map = surroundings_.newest_map();
    if (!map || map->login() == nullptr) return;
    const std::int64_t number = surroundings_.clock().time_since_epoch() / turn;
    const std::lock_guard lock(mutex_);
    if (is_fetching_) return;
    const std::int64_t before = std::exchange(last_turn_, number);
    if (before != 0 && before != number && is_own_turn(*map, number)) return start(map);
    if (is_wanted_) std::ignore = start_if_allowed(map);
}

void ProviderWatch::stop() {
    stop_.request_stop();
    thread_.stop();
    thread_.join();
}

ProviderPtr ProviderWatch::provider(const MapPtr& map) const {
    const std::lock_guard lock(mutex_);
    return known_provider(map);
}

WallTime ProviderWatch::reached_at() const {
    const std::lock_guard lock(mutex_);
    return reached_at_;
}

std::uint64_t ProviderWatch::news_count() const {
    const std::lock_guard lock(mutex_);
    return news_count_;
}

ProviderWatch::Asking ProviderWatch::ask(const std::optional<std::string>& key_id, Done done) {
    const MapPtr map = surroundings_.newest_map();
    if (!map || map->login() == nullptr) return Asking::not_now;
    const std::lock_guard lock(mutex_);
    if (key_id) {
        if (unknown_ids_.size() >= most_unknown_ids) unknown_ids_.clear();
        if (unknown_ids_.try_emplace(hash64(*key_id), fetches_).first->second < good_fetch_) {
            start_if_rested(map);  // A provider's cache may have hidden the key.
            return Asking::no_such_key;
        }
    }
    is_wanted_ = true;
    if (!is_fetching_ && !start_if_allowed(map)) return Asking::not_now;
    if (waiting_.size() >= most_waiting_for_provider) return Asking::not_now;
    waiting_.push_back(std::move(done));
    return Asking::under_way;
}

void ProviderWatch::doubt_keys() {
    const MapPtr map = surroundings_.newest_map();
    const std::lock_guard lock(mutex_);
    if (map && map->login() != nullptr) start_if_rested(map);
}

void ProviderWatch::try_login(Login login, std::function<void(const Provider&)> done) {
    boost::asio::post(thread_, [this, login = std::move(login), done = std::move(done)] {
        done(discover(login, {}, surroundings_.clock()));
    });
}

// So a flood at every box makes the whole cluster ask about once a second.
Duration ProviderWatch::refill_time(const Map& map) {
    return std::chrono::seconds(std::max<std::ptrdiff_t>(5, std::ranges::count_if(map.boxes, &Box::serves)));
}

bool ProviderWatch::is_own_turn(const Map& map, std::int64_t number) const {
    if (surroundings_.self >= map.boxes.size() || !map.boxes[surroundings_.self].serves()) return false;
    const std::ptrdiff_t place = std::ranges::count_if(std::span(map.boxes).first(surroundings_.self), &Box::serves);
    return number % std::ranges::count_if(map.boxes, &Box::serves) == place;
}

ProviderPtr ProviderWatch::known_provider(const MapPtr& map) const {
    const Provider& listed = map->login()->provider;
    return news_ && news_->noted_in == listed.noted_in ? news_ : ProviderPtr(map, &listed);
}

// If it fails, what was known stays, with the cause.
Provider ProviderWatch::discover(const Login& login, const Provider& before, WallTime began) const try {
    Provider found = surroundings_.discover(login, stop_.get_token());
    found.noted_in = before.noted_in;
    keep_within_scope(found, before);
    return found;
} catch (const std::runtime_error& error) {
    if (before.away_since) return before;
    Provider away = before;
    away.away_since = std::max(reached_at(), began - Login::outage_doubt);
    away.trouble = error.what();
    return away;
}

bool ProviderWatch::start_if_allowed(const MapPtr& map) {
    const Instant now = steady_now();
    if (rested_at_ > now + (burst - 1) * refill_time(*map)) return false;
    rested_at_ = std::max(rested_at_, now) + refill_time(*map);
    start(map);
    return true;
}

void ProviderWatch::start_if_rested(const MapPtr& map) {
    if (!is_fetching_ && rested_at_ <= steady_now()) std::ignore = start_if_allowed(map);
}

void ProviderWatch::start(const MapPtr& map) {
    is_fetching_ = true;
    is_wanted_ = false;
    ++fetches_;
    boost::asio::post(thread_, [this, map] { fetch(map); });
}

void ProviderWatch::fetch(const MapPtr& map) {
    const Login& login = *map->login();
    const WallTime began = surroundings_.clock();
    const ProviderPtr before = provider(map);
    const auto found = std::make_shared<const Provider>(discover(login, *before, began));
    if (stop_.stop_requested()) return;
    if (found->away_since && !before->away_since)
        spdlog::warn("the provider of single sign-on does not answer: {}", found->trouble);
    std::vector<Done> waiting;
    {
        const std::lock_guard lock(mutex_);
        if (!found->away_since) {
            reached_at_ = began;
            good_fetch_ = fetches_;
            for (const SigningKey& key : found->keys) unknown_ids_.erase(hash64(key.id));
        }
        if (*found != *before) ++news_count_;
        news_ = found;
        is_fetching_ = false;
        waiting.swap(waiting_);
        if (!waiting.empty()) is_wanted_ = false;  // Those whom this answer does not satisfy ask again.
    }
    if (*found != login.provider) surroundings_.note_in_map(*found);
    for (const Done& done : waiting) done(found->trouble);
}

}  // namespace tandem::gateway
