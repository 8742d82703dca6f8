// An etcd that the operator runs, in place of Tandem's own seats. It may be shared, so only two keys that name this
// cluster are touched. It may also be emptied or restored from a backup, which each reading shows.
// A cluster that has parted from a majority has two keys of its own, and leaves the former ones to that majority.
#pragma once

#include <atomic>
#include <boost/asio/ssl/context.hpp>
#include <map>

#include "cluster/map/map.hpp"
#include "io/etcd/client.hpp"
#include "io/etcd/loop.hpp"
#include "io/net/address_book.hpp"

namespace tandem::etcd {

// Runs on a thread of its own, and may be called from any. It keeps to one endpoint until that fails to answer.
class SiteEtcd {
public:
    // All are called on that thread.
    struct Callbacks {
        std::function<void(StoreReading)> on_reading;
        std::function<void(Blob)> on_stored;
        std::function<void()> on_founding_ended;      // Whether or not the map was stored.
        std::function<void(std::string)> on_trouble;  // What the endpoints answer, or empty. It may be left unset.
    };

    // Throws std::runtime_error if the TLS files cannot be used.
    SiteEtcd(const BoxConfig& config, Callbacks callbacks);
    SiteEtcd(const SiteEtcd&) = delete;
    SiteEtcd& operator=(const SiteEtcd&) = delete;
    ~SiteEtcd() { stop(); }
    // No callback comes before this.
    void start();
    void stop() { loop_.stop(); }

    // This box's newest map. Later readings are of its keys, and are compared with its version.
    void follow(MapPtr map);
    // Each trial costs etcd a synced write, so each of many boxes makes one less often.
    void share_trials_among(std::size_t boxes) { sharing_trials_ = boxes; }
    void try_swap(std::uint64_t expected, std::uint64_t version, Blob map);
    // Stores the map in place of whatever was last read from its keys.
    void found(Blob map);
    // Asks through etcd whether a majority keeps this map, and tells `done` on this thread. That is never called if
    // etcd has been too silent to tell by `until`, or if this is called again first.
    void knock(Instant until, std::function<void(bool)> done);
    // True while this box is the coordinator of a majority.
    void answer_knocks(bool answers) { answers_knocks_ = answers; }

private:
    // etcd logs and syncs a write before it refuses it, so one that keeps refusing is asked ever less often.
    class Backoff {
    public:
        void note(const Client::Outcome& outcome);
        [[nodiscard]] bool was_refused() const { return gap_ != Duration(); }
        [[nodiscard]] Duration time_left() const { return std::max(until_ - steady_now(), Duration()); }

    private:
        Duration gap_{};
        Instant until_;
    };

    struct Knocking {
        Instant until;
        std::function<void(bool)> done;
        std::uint64_t first = 0;  // The first knock's revision, once one has been written.
        Duration silence{};       // For so long etcd has answered, and no majority has.
    };

    [[nodiscard]] std::string key_prefix_of(const MapPtr& map) const;
    Client::Dialled dial(BoxId endpoint);
    void call(Request request, std::function<void(const Client::Outcome&)> done);
    void call_to_store(Request request, std::size_t map_bytes, std::function<void(const Reply&)> done);
    void log_in(BoxId endpoint, std::function<void(const Client::Outcome&)> done);
    void note_failure(BoxId endpoint, const Client::Outcome& outcome);
    void note_success();
    void try_writing();
    void take_reading();
    void knock_again(const std::shared_ptr<Knocking>& knocking);
    // `knocked_at` is empty if etcd did not serve that knock.
    void look_for_answer(const std::shared_ptr<Knocking>& knocking, std::optional<Instant> knocked_at);
    void check_origin(const std::string& prefix, std::uint64_t stored);

    Loop loop_{"etcd-site", Loop::Priority::urgent};
    std::vector<EtcdUrl> endpoints_;
    std::uint64_t cluster_id_;
    std::string user_;
    std::string password_;
    std::string token_;
    boost::asio::ssl::context tls_;
    Callbacks callbacks_;
    net::AddressBook addresses_{loop_.context(), std::nullopt};
    Client client_;
    boost::asio::steady_timer timer_{loop_.context()};
    boost::asio::steady_timer answer_timer_{loop_.context()};
    BoxId current_ = 0;
    std::optional<Instant> trial_passed_at_;
    std::atomic<std::size_t> sharing_trials_ = 1;
    // While the coordinator keeps offering a map that is refused, trials are as large as that.
    std::size_t refused_map_bytes_ = 0;
    Instant map_refused_at_;
    Backoff reading_backoff_;
    Backoff swap_backoff_;
    std::size_t swaps_under_way_ = 0;
    std::map<BoxId, std::string> failures_;                          // By endpoint, since the last reading.
    MapPtr own_;                                                     // Null while this box has no map.
    std::map<std::string, std::optional<std::uint64_t>> last_read_;  // By key prefix.
    std::uint64_t checked_version_ = 0;  // The latest whose map was fetched, to see whose it is.
    bool is_foreign_ = false;
    std::atomic<bool> answers_knocks_ = false;
    std::uint64_t revision_read_ = 0;     // Of the version's key.
    std::shared_ptr<Knocking> knocking_;  // The latest.
};

}  // namespace tandem::etcd
