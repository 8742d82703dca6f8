#include "gateway/gateway.hpp"

#include <pthread.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <mutex>
#include <random>
#include <thread>

#include "control/work_book.hpp"
#include "gateway/client_port.hpp"
#include "gateway/http/metrics.hpp"
#include "gateway/outside/http_outside.hpp"
#include "gateway/wait_watch.hpp"

namespace tandem {
namespace {

namespace asio = boost::asio;

constexpr Duration deploy_check_interval = std::chrono::milliseconds(250);

RequestId random_first_id() {
    std::random_device random;
    return first_request_id(std::uniform_int_distribution<std::uint64_t>()(random));
}

}  // namespace

// A turn is one handler: a read from one client, all that the lane has delivered, or a timer. It ends by passing on
// whatever it produced, in one hand-over to the lane and one write to each client.
class Gateway::Thread {
public:
    Thread(const BoxConfig& config, LaneId lane, Control& control, std::function<void()> wake_lane)
        : wake_lane_(std::move(wake_lane)),
          lane_(lane),
          tends_deploys_(lane == 0),
          services_{config,
                    control,
                    Dispatcher(config.shards, random_first_id()),
                    gateway::Access(
                        first_token_of(config), [&control] { return control.last_known_map(); },
                        [this] { return currency(); }),
                    [this](std::function<void()> work) { post(std::move(work)); },
                    [this](std::function<void()> work) { asio::post(helper_, std::move(work)); },
                    gateway::register_figures()},
          port_(io_, services_),
          wait_watch_(std::make_shared<gateway::WaitWatch>(
              services_.calls(), Endpoint{config.self, lane},
              [&control, lane](const ClientWaits& waits) { control.report(lane, waits); })) {
        services_.calls().set_describable([&catalog = services_.catalog](ByteView message) {
            if (catalog.can_describe(message)) return true;
            catalog.complete();
            return catalog.can_describe(message);
        });
        services_.dispatcher.set_on_switched(std::bind_front(&gateway::Catalog::note_switch, &services_.catalog));
        services_.dispatcher.late_purges().set_ask([&control](const auto& erasures) {
            control.change(change::Purge{erasures}, [](const ChangeResult& /*unheeded*/) {});
        });
        services_.calls().erasure_guard().set_gather([this](std::uint64_t version, const OnErasures& done) {
            services_.control.gather_erasures_since(version, services_.back_here<AllErasures>(done));
        });
        services_.access.set_people(services_.people);
        services_.access.set_clock([&control] { return control.now(); });
        services_.dispatcher.service_callers().start({config.self, lane}, outside_);
        watch_waits();
        thread_ = std::thread([this] { run(); });
    }

    ~Thread() {
        services_.people.watch().stop();  // It posts to this gateway.
        io_.stop();
        thread_.join();
    }
    Thread(const Thread&) = delete;
    Thread& operator=(const Thread&) = delete;

    void deliver(ByteView frames, MapPtr map) {
        bool was_empty = false;
        {
            const std::lock_guard lock(inbox_mutex_);
            was_empty = inbox_.frames.empty() && inbox_.maps.empty();
            inbox_.frames.append(frames);
            if (map) inbox_.maps.emplace_back(inbox_.frames.size(), std::move(map));
        }
        if (was_empty) post([this] { take_inbox(); });
        on_delivery_.notify_one();
    }

    // News of room goes with each client's next batch. That a box is missed cannot wait for one.
    void set_outlook(Outlook outlook) {
        if (std::exchange(given_outlook_, outlook) == outlook) return;
        post([this, outlook = std::move(outlook)] {
            ++services_.outlook_changes;
            if (std::exchange(services_.outlook, outlook).missed != outlook.missed) port_.on_cluster_change();
        });
    }

    void keep_beat(Instant rest_ends) {
        rest_ends_ = rest_ends;
        lane_keeps_beat_ = true;
    }

    void leave_beat() {
        if (lane_keeps_beat_ && lane_keeps_beat_.exchange(false)) wake_lane_();
    }

    void take_requests(Buffer& frames) {
        if (!has_requests_.load()) return;
        const std::lock_guard lock(requests_mutex_);
        has_requests_ = false;
        move_to_end(requests_, frames);
    }

    [[nodiscard]] pid_t id() const { return id_; }

    template <class Work>
    void post(Work work) {
        asio::post(io_, [this, work = std::move(work)] {
            services_.dispatcher.set_time(steady_now());
            work();
        });
    }

private:
    struct Inbox {
        Buffer frames;
        std::vector<std::pair<std::size_t, MapPtr>> maps;  // Each with the number of bytes that came before it.
    };

    static void move_to_end(Buffer& from, Buffer& to) {
        if (to.empty()) return to.swap(from);
        to.append(from.view());
        from.clear();
    }

    [[nodiscard]] gateway::Currency currency() const {
        if (!services_.dispatcher.map()) return gateway::Currency::starting;
        return services_.is_serving() ? gateway::Currency::current : gateway::Currency::out_of_touch;
    }

    void run() {
        ::pthread_setname_np(::pthread_self(), "gateway");
        id_ = ::gettid();
        while (run_one()) {
            port_.flush();
            pass_on_requests();
            schedule_tick();
            publish_figures();
        }
    }

    // A wake-up costs as much as twenty inputs, and those would only wait for the beat (journal/the-wait.md).
    bool run_one() {
        constexpr Duration shortest_rest{500};
        if (const Instant end = rest_ends_; services_.now() + shortest_rest < end && !port_.is_in_a_hurry()) {
            if (io_.poll_one() > 0) return true;
            std::unique_lock lock(inbox_mutex_);
            on_delivery_.wait_until(lock, end, [&] { return !inbox_.frames.empty() || !inbox_.maps.empty(); });
        }
        return io_.run_one() > 0;
    }

    void take_inbox() {
        {
            const std::lock_guard lock(inbox_mutex_);
            std::swap(inbox_, taken_);
        }
        if (services_.access.take_revocations()) port_.on_cluster_change();  // Before any record is passed on.
        services_.catalog.complete();
        std::size_t delivered = 0;
        for (auto& [offset, map] : taken_.maps) {
            services_.dispatcher.deliver(taken_.frames.view().substr(delivered, offset - delivered));
            delivered = offset;
            adopt(std::move(map));
        }
        services_.dispatcher.deliver(taken_.frames.view().substr(delivered));
        taken_.frames.clear_after_burst();
        taken_.maps.clear();
    }

    void adopt(MapPtr map) {
        const MapPtr before = services_.dispatcher.map();
        if (!before || before->modules != map->modules) {
            services_.catalog.set_modules(map->modules, [this](const std::string& name) {
                const StoredModulePtr module = services_.control.module(name);
                return module ? std::optional(module->description) : std::nullopt;
            });
        }
        services_.catalog.set_map_version(map->version);
        services_.dispatcher.set_map(std::move(map));
        if (!tends_deploys_) return;
        services_.deployer.tend(services_.config.self);
        services_.tend_map();
    }

    void pass_on_requests() {
        Buffer& outbox = services_.dispatcher.outbox();
        if (outbox.empty()) return;
        bool had_requests = false;
        {
            const std::lock_guard lock(requests_mutex_);
            move_to_end(outbox, requests_);
            had_requests = has_requests_.exchange(true);
        }
        if (!had_requests && !lane_keeps_beat_) wake_lane_();
    }

    void schedule_tick() {
        std::optional<Duration> interval = services_.dispatcher.tick_interval();
        const MapPtr& map = services_.dispatcher.map();
        if (!interval && tends_deploys_ && map && (!map->modules.deploying.empty() || services_.reviver.has_work()))
            interval = deploy_check_interval;
        if (!interval || (next_tick_ && *next_tick_ <= services_.now() + *interval)) return;
        next_tick_ = services_.now() + *interval;
        ticker_.expires_at(*next_tick_);
        ticker_.async_wait([this](boost::system::error_code cancelled) {
            if (!cancelled) tick();
        });
    }

    void tick() {
        next_tick_.reset();
        services_.dispatcher.set_time(steady_now());
        services_.dispatcher.tick();
        report_queues();
        if (!services_.is_serving()) {
            port_.on_cluster_change();
            services_.calls().give_up_inputs();
        } else if (tends_deploys_) {
            services_.deployer.tend(services_.config.self);
            services_.reviver.tend(services_.config.self);
        }
    }

    // On a timer of its own, since a box that sends every client away has nothing else to tick for.
    void watch_waits() {
        wait_timer_.expires_after(gateway::WaitWatch::interval);
        wait_timer_.async_wait([this](boost::system::error_code cancelled) {
            if (cancelled) return;
            services_.dispatcher.set_time(steady_now());
            wait_watch_->tick(services_.is_serving());
            if (services_.is_serving())
                wait_watch_->probe_idle(services_.control.now(), services_.control.is_watched());
            if (services_.access.take_revocations() || services_.access.take_expiries()) port_.on_cluster_change();
            if (services_.people.take_changes()) port_.on_change_for_people();
            services_.people.watch().tick();
            notice_cut();
            publish_waits();
            report_queues();
            watch_waits();
        });
    }

    // Not at the first look, which after a stall of this box comes before its neighbours' heartbeats do.
    void notice_cut() {
        looks_out_of_touch_ = services_.is_serving() ? 0 : looks_out_of_touch_ + 1;
        if (looks_out_of_touch_ == 3) port_.on_cut_off();
    }

    void report_queues() {
        if (services_.now() < queues_reported_at_ + work::Waits::interval) return;
        work::Waits waits{queues_reported_at_ = services_.now()};
        services_.calls().add_to(waits);
        services_.feeds().add_to(waits);
        services_.control.work().report_gateway(lane_, waits);
    }

    void publish_waits() {
        const WaitHistogram& waits = services_.calls().waits();
        for (std::size_t bucket = 0; bucket < waits.counts.size(); ++bucket)
            services_.figures->waits[bucket] = waits.counts[bucket];
        services_.figures->waited_us = static_cast<std::uint64_t>(waits.sum.count());
    }

    void publish_figures() {
        gateway::Figures& figures = *services_.figures;
        figures.connections.store(port_.size(), std::memory_order_relaxed);
        figures.subscriptions.store(services_.feeds().subscriptions(), std::memory_order_relaxed);
        figures.pending_calls.store(services_.calls().pending(), std::memory_order_relaxed);
        figures.resends.store(services_.calls().resends(), std::memory_order_relaxed);
    }

    std::mutex inbox_mutex_;
    Inbox inbox_;
    std::condition_variable on_delivery_;
    std::atomic<Instant> rest_ends_ = Instant{};
    std::atomic<bool> lane_keeps_beat_ = false;
    std::mutex requests_mutex_;
    Buffer requests_;
    std::atomic<bool> has_requests_ = false;
    std::atomic<pid_t> id_ = 0;

    // The rest belongs to the gateway's thread.
    std::function<void()> wake_lane_;
    LaneId lane_;
    bool tends_deploys_;
    asio::io_context io_{1};
    gateway::Services services_;
    gateway::ClientPort port_;
    gateway::HttpOutside outside_{services_};
    std::shared_ptr<gateway::WaitWatch> wait_watch_;
    asio::steady_timer wait_timer_{io_};
    std::uint64_t looks_out_of_touch_ = 0;
    Instant queues_reported_at_;
    Inbox taken_;
    asio::steady_timer ticker_{io_};
    std::optional<Instant> next_tick_;
    asio::thread_pool helper_{1};
    Outlook given_outlook_;  // For the lane's thread.
    std::thread thread_;
};

Gateway::Gateway(const BoxConfig& config, LaneId lane, Control& control, std::function<void()> wake_lane)
    : thread_(std::make_unique<Thread>(config, lane, control, std::move(wake_lane))) {}

Gateway::~Gateway() = default;

void Gateway::deliver(ByteView frames) {
    if (!frames.empty()) thread_->deliver(frames, nullptr);
}

void Gateway::set_map(MapPtr map) {
    thread_->deliver({}, std::move(map));
}

void Gateway::post(std::function<void()> work) {
    thread_->post(std::move(work));
}

void Gateway::set_outlook(Outlook outlook) {
    thread_->set_outlook(std::move(outlook));
}

void Gateway::keep_beat(Instant rest_ends) {
    thread_->keep_beat(rest_ends);
}

void Gateway::leave_beat() {
    thread_->leave_beat();
}

pid_t Gateway::thread_id() const {
    return thread_->id();
}

void Gateway::take_requests(Buffer& frames) {
    thread_->take_requests(frames);
}

}  // namespace tandem
