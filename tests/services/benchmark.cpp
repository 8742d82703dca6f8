// Usage: services_benchmark [CALLS [AT_ONCE]]
// How quickly five local boxes make calls to a service that answers at once. A tenth of the askers make half the calls.
#include <fmt/format.h>

#include "services/market.hpp"
#include "support/test_cluster.hpp"

int main(int argc, char** argv) {
    using namespace tandem;           // NOLINT(google-build-using-namespace)
    using namespace tandem::support;  // NOLINT(google-build-using-namespace)
    constexpr std::size_t payers = 2000;
    const std::size_t unit = (argc > 1 ? std::stoul(argv[1]) : 360'000) * 10 / (18 * payers);
    Market market;
    const HttpService service([&](const ServiceRequest& request) { return market.pay(request); });
    TestCluster cluster({.module = PAYERS, .nodes = 2, .shards = 40});
    std::ignore =
        cluster.tandem({"service", "set", "market", "--url", service.url(), "--at-once", argc > 2 ? argv[2] : "32"});

    std::string batch;
    std::size_t calls = 0;
    for (std::size_t payer = 0; payer < payers; ++payer) {
        const std::size_t at_once = payer % 10 == 0 ? 9 : 1;
        calls += at_once * unit;
        batch +=
            fmt::format(R"({{"to":"payer/{}","type":"Pay","body":{{"count":{},"then":{}}},"producer":"p","seq":1}})"
                        "\n",
                        payer, at_once, at_once * (unit - 1));
    }
    const Instant began = steady_now();
    cluster.client().call({"POST", "/v1/inputs", batch});
    std::ignore = eventually([&] { return market.keys() == calls; }, std::chrono::minutes(10));
    const std::chrono::duration<double> took = steady_now() - began;

    const bool is_exact = eventually([&] {
        std::size_t paid = 0;
        std::istringstream lines(cluster.tandem({"export", "payer/", "--fields", "paid"}).out);
        for (std::string line; std::getline(lines, line);)
            paid += rest::parse_json(line).at("state").at("paid").to_number<std::size_t>();
        return paid == calls && market.keys() == calls && market.is_consistent();
    });
    fmt::print("{} calls in {} attempts, {:.0f} a second. The totals are {}.\n", calls, market.attempts(),
               static_cast<double>(calls) / took.count(), is_exact ? "exact" : "WRONG");
    return is_exact ? 0 : 1;
}
