// What one box knows of the provider, and the only part of it that asks the provider. Any thread may use it.
//
// The boxes take turns to ask, so the provider is asked as often by a large cluster as by a small one. A client can
// make its box ask out of turn, but only within an allowance. What a box learns holds there at once, and goes into the
// map for the others.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <mutex>
#include <stop_token>
#include <unordered_map>

#include "cluster/map/map.hpp"

namespace tandem::gateway {

using ProviderPtr = std::shared_ptr<const Provider>;

class ProviderWatch {
public:
    static constexpr Duration turn = std::chrono::seconds(15);
    static constexpr int burst = 4;  // Of questions out of turn.

    struct Surroundings {
        BoxId self = 0;
        std::function<MapPtr()> newest_map;
        std::function<WallTime()> clock;
        std::function<void(const Provider&)> note_in_map;
        // Throws std::runtime_error.
        std::function<Provider(const Login&, const std::stop_token&)> discover;
    };

    enum class Asking : std::uint8_t {
        under_way,  // `done` will be called.
        no_such_key,
        not_now,  // It will ask as soon as it may.
    };
    // Called on the watch's thread, with why the provider did not answer, or with nothing.
    using Done = std::function<void(const std::string& trouble)>;

    explicit ProviderWatch(Surroundings surroundings) : surroundings_(std::move(surroundings)) {}
    ProviderWatch(const ProviderWatch&) = delete;
    ProviderWatch& operator=(const ProviderWatch&) = delete;
    ~ProviderWatch() { stop(); }

    // Call it a few times a second.
    void tick();
    // Nothing is called after this returns.
    void stop();

    // The map must have a Login.
    [[nodiscard]] ProviderPtr provider(const MapPtr& map) const;
    // The provider has answered a question that this box put at that time.
    [[nodiscard]] WallTime reached_at() const;
    // It rises whenever this box learns something that its map lacks.
    [[nodiscard]] std::uint64_t news_count() const;

    // For a client that has shown a key which the box lacks, or with none, that needs to know if the provider is away.
    [[nodiscard]] Asking ask(const std::optional<std::string>& key_id, Done done);
    // The provider may have changed a key and not its id. This spends no allowance that `ask` could need.
    void doubt_keys();
    // For a Login that is about to be set. `done` is called on the watch's thread, with `away_since` if it has failed.
    void try_login(Login login, std::function<void(const Provider&)> done);

private:
    [[nodiscard]] static Duration refill_time(const Map& map);
    [[nodiscard]] bool is_own_turn(const Map& map, std::int64_t number) const;
    [[nodiscard]] ProviderPtr known_provider(const MapPtr& map) const;
    [[nodiscard]] Provider discover(const Login& login, const Provider& before, WallTime began) const;
    // These three need the lock.
    [[nodiscard]] bool start_if_allowed(const MapPtr& map);
    void start_if_rested(const MapPtr& map);
    void start(const MapPtr& map);
    void fetch(const MapPtr& map);

    const Surroundings surroundings_;
    mutable std::mutex mutex_;
    ProviderPtr news_;  // It holds until the map's `noted_in` changes.
    std::uint64_t news_count_ = 0;
    WallTime reached_at_;
    std::int64_t last_turn_ = 0;
    Instant rested_at_;  // When the whole allowance is back.
    bool is_wanted_ = false;
    bool is_fetching_ = false;
    std::uint64_t fetches_ = 0;     // That have begun.
    std::uint64_t good_fetch_ = 0;  // The number of the latest that succeeded.
    // By the hash of an id that the provider's keys lacked: how many fetches had begun when it was first shown.
    std::unordered_map<std::uint64_t, std::uint64_t> unknown_ids_;
    std::vector<Done> waiting_;
    std::stop_source stop_;
    boost::asio::thread_pool thread_{1};
};

}  // namespace tandem::gateway
