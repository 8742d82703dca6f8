#include "io/etcd/site_etcd.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/map/map_codec.hpp"
#include "io/net/call.hpp"

namespace tandem::etcd {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr Duration call_limit = 1s;
constexpr Duration reading_gap = 500ms;
constexpr Duration trial_gap = 4s;
constexpr Duration trial_gap_for_each_box = 800ms;
constexpr Duration gap_after_failure = 50ms;
constexpr Duration longest_gap_after_refusals = 2s;
constexpr Duration login_limit = 5s;  // etcd hashes the password slowly, on purpose.
constexpr Duration gap_between_knocks = 100ms;
constexpr Duration silence_of_no_majority = 2s;
// A slow etcd delays the coordinator too, which needs several requests to answer.
constexpr Duration most_silence_of_a_knock = 400ms;
constexpr Duration refused_map_is_wanted_for = 15s;

asio::ssl::context tls_for(const SiteEtcdConfig& etcd) try {
    asio::ssl::context tls(asio::ssl::context::tls_client);
    tls.set_verify_mode(asio::ssl::verify_peer);
    if (etcd.keys.ca.empty()) tls.set_default_verify_paths();
    if (!etcd.keys.ca.empty()) tls.add_certificate_authority(asio::buffer(etcd.keys.ca));
    if (etcd.keys.certificate.empty()) return tls;
    tls.use_certificate_chain(asio::buffer(etcd.keys.certificate));
    tls.use_private_key(asio::buffer(etcd.keys.private_key), asio::ssl::context::pem);
    return tls;
} catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("the keys under [etcd] cannot be used: {}", error.what()));
}

// A refusal counts, but not the error of an etcd with no leader, or of a proxy.
bool was_served(const Client::Outcome& outcome) {
    constexpr unsigned first_server_error = 500;
    return outcome.status != 0 && outcome.status < first_server_error;
}

}  // namespace

SiteEtcd::SiteEtcd(const BoxConfig& config, Callbacks callbacks)
    : cluster_id_(config.cluster_id),
      user_(config.etcd.user),
      password_(config.etcd.password),
      tls_(tls_for(config.etcd)),
      callbacks_(std::move(callbacks)),
      client_(loop_.context(), [this](BoxId endpoint) { return dial(endpoint); }) {
    std::ranges::transform(config.etcd.urls, std::back_inserter(endpoints_), parse_etcd_url);
    current_ = static_cast<BoxId>(config.self % endpoints_.size());
}

void SiteEtcd::start() {
    loop_.post([this] {
        for (BoxId endpoint = 0; const EtcdUrl& url : endpoints_) addresses_.set(endpoint++, {.address = url.host});
        take_reading();
    });
}

void SiteEtcd::follow(MapPtr map) {
    loop_.post([this, map = std::move(map)] { own_ = map; });
}

std::string SiteEtcd::key_prefix_of(const MapPtr& map) const {
    if (!map || map->parting().recovery == 0) return fmt::format("tandem/{:016x}/", cluster_id_);
    return fmt::format("tandem/{:016x}/{:016x}/", cluster_id_, map->parting().origin);
}

void SiteEtcd::try_swap(std::uint64_t expected, std::uint64_t version, Blob map) {
    loop_.post([this, expected, version, map = std::move(map)] {
        if (swap_backoff_.time_left() > Duration()) return;  // The agent tries again by itself.
        // Swaps overlap, so one that is slow to refuse would get many before the pause began.
        if (swaps_under_way_ != 0 && (swap_backoff_.was_refused() || reading_backoff_.was_refused())) return;
        ++swaps_under_way_;
        // By the map that is offered, so that one which parts from a majority can never reach that majority's keys.
        const Request request = swap_request(expected, version, *map, key_prefix_of(decode_map(*map)));
        call_to_store(request, map->size(), [this, map](const Reply& reply) {
            --swaps_under_way_;
            if (const Blob stored = reply ? map_after(read_swap(*reply), map) : nullptr) callbacks_.on_stored(stored);
        });
    });
}

void SiteEtcd::found(Blob map) {
    loop_.post([this, map = std::move(map)] {
        const MapPtr first = decode_map(*map);
        const std::string prefix = key_prefix_of(first);
        // A swap that lost would bring a map from before the founding, or from a cluster whose disks are all gone.
        const Request request = swap_request(last_read_[prefix], first->version, *map, prefix);
        call_to_store(request, map->size(), [this, map](const Reply& reply) {
            if (reply && read_swap(*reply).won) callbacks_.on_stored(map);
            callbacks_.on_founding_ended();
        });
    });
}

void SiteEtcd::knock(Instant until, std::function<void(bool)> done) {
    loop_.post([this, knocking = std::make_shared<Knocking>(Knocking{until, std::move(done)})] {
        knock_again(knocking_ = knocking);
    });
}

// One knock is not enough: the coordinator cannot tell it from a swap that it reads at the same time.
void SiteEtcd::knock_again(const std::shared_ptr<Knocking>& knocking) {
    call(knock_request(key_prefix_of(own_)), [=, this, began = steady_now()](const Client::Outcome& outcome) {
        if (outcome.reply && knocking->first == 0) knocking->first = read_swap(*outcome.reply).revision;
        look_for_answer(knocking, was_served(outcome) ? std::optional(began) : std::nullopt);
    });
}

void SiteEtcd::look_for_answer(const std::shared_ptr<Knocking>& knocking, std::optional<Instant> knocked_at) {
    call(last_answer_request(key_prefix_of(own_)), [=, this](const Client::Outcome& outcome) {
        if (knocking != knocking_) return;
        if (outcome.reply && knocking->first != 0 && read_revision(*outcome.reply) > knocking->first)
            return knocking->done(true);
        if (knocked_at && was_served(outcome))
            knocking->silence += std::min(steady_now() - *knocked_at + gap_between_knocks, most_silence_of_a_knock);
        if (knocking->silence >= silence_of_no_majority) return knocking->done(false);
        if (steady_now() < knocking->until)
            run_after(answer_timer_, gap_between_knocks, [=, this] { knock_again(knocking); });
    });
}

Client::Dialled SiteEtcd::dial(BoxId endpoint) try {
    const EtcdUrl& url = endpoints_[endpoint];
    const auto address = addresses_.find(endpoint);
    if (!address) return {};
    const asio::ip::address any = address->is_v4() ? asio::ip::address(asio::ip::address_v4()) : asio::ip::address_v6();
    os::Fd socket = net::begin_to_connect(any, {*address, url.port});
    return {.socket = std::move(socket), .tls = url.has_tls ? &tls_ : nullptr, .host = url.host};
} catch (const net::CallFailed&) {
    return {};
}

void SiteEtcd::Backoff::note(const Client::Outcome& outcome) {
    if (outcome.status == 0) return;
    gap_ = outcome.reply ? Duration() : std::clamp(2 * gap_, gap_after_failure, longest_gap_after_refusals);
    until_ = steady_now() + gap_;
}

void SiteEtcd::call(Request request, std::function<void(const Client::Outcome&)> done) {
    const BoxId endpoint = current_;
    const auto end = [this, endpoint, done = std::move(done)](const Client::Outcome& outcome) {
        if (!outcome.reply) note_failure(endpoint, outcome);
        done(outcome);
    };
    request.token = token_;
    client_.call_for_outcome(endpoint, request, call_limit, [=, this](const Client::Outcome& outcome) {
        // etcd answers 400 to a request with no token or an outdated one, and 401 to one that it has forgotten.
        const bool wants_login = !user_.empty() && (outcome.status == 400 || outcome.status == 401);
        if (!wants_login) return end(outcome);
        log_in(endpoint, [=, this](const Client::Outcome& login) {
            if (!login.reply) return end(login);
            client_.call_for_outcome(endpoint, {request.path, request.body, token_}, call_limit, end);
        });
    });
}

void SiteEtcd::log_in(BoxId endpoint, std::function<void(const Client::Outcome&)> done) {
    client_.call_for_outcome(endpoint, login_request(user_, password_), login_limit,
                             [this, done = std::move(done)](const Client::Outcome& login) {
                                 token_ = login.reply ? read_login_token(*login.reply) : "";
                                 done(login);
                             });
}

void SiteEtcd::call_to_store(Request request, std::size_t map_bytes, std::function<void(const Reply&)> done) {
    call(std::move(request), [this, map_bytes, done = std::move(done)](const Client::Outcome& outcome) {
        // Swaps overlap, and those that are refused together count as one.
        if (outcome.reply || swap_backoff_.time_left() == Duration()) swap_backoff_.note(outcome);
        if (outcome.reply) {
            refused_map_bytes_ = 0;
        } else if (outcome.status != 0) {
            refused_map_bytes_ = map_bytes;
            map_refused_at_ = steady_now();
            trial_passed_at_.reset();
        }
        done(outcome.reply);
    });
}

void SiteEtcd::note_failure(BoxId endpoint, const Client::Outcome& outcome) {
    addresses_.on_failed_call(endpoint);
    if (current_ == endpoint) current_ = static_cast<BoxId>((endpoint + 1) % endpoints_.size());

    const EtcdUrl& url = endpoints_[endpoint];
    std::string failure = fmt::format("{}:{} {}", url.host, url.port, outcome.failure);
    if (outcome.status == 404) failure += ", as it does without enable-grpc-gateway";
    if (user_.empty() && failure.find("user name is empty") != std::string::npos)
        failure += ", so it needs a user and a password under [etcd]";
    if (std::exchange(failures_[endpoint], failure) == failure) return;
    spdlog::warn("etcd at {}", failure);
    std::vector<std::string_view> all;
    all.reserve(failures_.size());
    for (const auto& [each, text] : failures_) all.emplace_back(text);
    if (callbacks_.on_trouble) callbacks_.on_trouble(fmt::format("{}", fmt::join(all, "; ")));
}

void SiteEtcd::note_success() {
    if (!std::exchange(failures_, {}).empty() && callbacks_.on_trouble) callbacks_.on_trouble({});
}

// An etcd at its quota answers reads, but is of no more use than one that is away. So the readings wait for this.
void SiteEtcd::try_writing() {
    if (steady_now() - map_refused_at_ > refused_map_is_wanted_for) refused_map_bytes_ = 0;
    call(trial_write_request(key_prefix_of(own_), refused_map_bytes_), [this](const Client::Outcome& outcome) {
        reading_backoff_.note(outcome);
        trial_passed_at_ = outcome.reply ? std::optional(steady_now()) : std::nullopt;
        run_after(timer_, outcome.reply ? Duration{} : std::max(gap_after_failure, reading_backoff_.time_left()),
                  [this] { take_reading(); });
    });
}

void SiteEtcd::take_reading() {
    const Duration gap = std::max(trial_gap, trial_gap_for_each_box * static_cast<Duration::rep>(sharing_trials_));
    if (!trial_passed_at_ || steady_now() - *trial_passed_at_ >= gap) return try_writing();
    const std::string prefix = key_prefix_of(own_);
    call(version_request(prefix), [this, prefix, own = own_ ? own_->version : 0](const Client::Outcome& outcome) {
        reading_backoff_.note(outcome);
        if (outcome.reply) {
            const std::optional<std::uint64_t> before = std::exchange(last_read_[prefix], read_version(*outcome.reply));
            const std::uint64_t stored = last_read_[prefix].value_or(0);
            // A later map of this cluster comes from the other boxes within moments.
            if (own != 0 && stored > own && stored == before && stored != checked_version_)
                check_origin(prefix, stored);
            const std::uint64_t revision = read_revision(*outcome.reply);
            if (std::exchange(revision_read_, revision) != revision && stored == before && answers_knocks_)
                call(answer_request(prefix), [](const Client::Outcome& /*outcome*/) {});
            note_success();
            const bool is_foreign = is_foreign_ && stored > own && stored == checked_version_;
            callbacks_.on_reading({.own = own, .stored = is_foreign ? 0 : stored});
        }
        run_after(timer_, outcome.reply ? reading_gap : std::max(gap_after_failure, reading_backoff_.time_left()),
                  [this] { take_reading(); });
    });
}

// A cluster that began again has the keys of its former self, whose map a backup of etcd may hold.
void SiteEtcd::check_origin(const std::string& prefix, std::uint64_t stored) {
    call(map_request(prefix), [this, stored](const Client::Outcome& outcome) {
        if (!outcome.reply) return;
        const MapPtr map = decode_map(read_map(*outcome.reply));
        if (!map || map->version != stored) return;
        checked_version_ = stored;
        is_foreign_ = map->has_other_origin_than(*own_);
        if (is_foreign_) spdlog::warn("etcd holds the map of a former cluster, so the boxes will store theirs again");
    });
}

}  // namespace tandem::etcd
