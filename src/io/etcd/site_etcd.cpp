#include "io/etcd/site_etcd.hpp"

#include <fmt/core.h>

#include "cluster/map/map_codec.hpp"
#include "io/net/call.hpp"

namespace tandem::etcd {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr Duration call_limit = 1s;
constexpr Duration reading_gap = 500ms;
constexpr Duration trial_gap = 4s;
constexpr Duration gap_after_failure = 50ms;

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

}  // namespace

SiteEtcd::SiteEtcd(const BoxConfig& config, Callbacks callbacks)
    : key_prefix_(fmt::format("tandem/{:016x}/", config.cluster_id)),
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

void SiteEtcd::try_swap(std::uint64_t expected, std::uint64_t version, Blob map) {
    loop_.post([this, expected, version, map = std::move(map)] {
        call(swap_request(expected, version, *map, key_prefix_), [this, map](const Reply& reply) {
            if (const Blob stored = reply ? map_after(read_swap(*reply), map) : nullptr) callbacks_.on_stored(stored);
        });
    });
}

void SiteEtcd::found(Blob map) {
    loop_.post([this, map = std::move(map)] {
        // A swap that lost would bring a map from before the founding, or from a cluster whose disks are all gone.
        call(swap_request(last_read_, decode_map(*map)->version, *map, key_prefix_), [this, map](const Reply& reply) {
            if (reply && read_swap(*reply).won) callbacks_.on_stored(map);
            callbacks_.on_founding_ended();
        });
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

void SiteEtcd::call(const Request& request, std::function<void(const Reply&)> done) {
    client_.call(current_, request, call_limit, [this, tried = current_, done = std::move(done)](const Reply& reply) {
        if (!reply) {
            addresses_.on_failed_call(tried);
            if (current_ == tried) current_ = static_cast<BoxId>((tried + 1) % endpoints_.size());
        }
        done(reply);
    });
}

// An etcd at its quota answers reads, but is of no more use than one that is away. So the readings wait for this.
void SiteEtcd::try_writing() {
    call(trial_write_request(key_prefix_), [this](const Reply& reply) {
        if (reply) next_trial_ = steady_now() + trial_gap;
        run_after(timer_, reply ? Duration{} : gap_after_failure, [this] { take_reading(); });
    });
}

void SiteEtcd::take_reading() {
    if (steady_now() >= next_trial_) return try_writing();
    call(version_request(key_prefix_), [this, own = own_version_.load()](const Reply& reply) {
        if (reply) {
            last_read_ = read_version(*reply);
            callbacks_.on_reading({.own = own, .stored = last_read_.value_or(0)});
        }
        run_after(timer_, reply ? reading_gap : gap_after_failure, [this] { take_reading(); });
    });
}

}  // namespace tandem::etcd
