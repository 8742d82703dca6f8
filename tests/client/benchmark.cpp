// Times the client, as the other libraries' benchmarks do. Give it the cluster.json of a cluster that runs
// tests/cluster/tally.cpp.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <tandem/client.hpp>

namespace {

struct Add {
    std::int64_t amount = 1;
};
TANDEM_FIELDS(Add, amount)

struct Note {
    std::string text;
};
TANDEM_FIELDS(Note, text)

double timed(const std::function<void()>& job) {
    const auto began = std::chrono::steady_clock::now();
    job();
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}

void report_wait(std::string_view what, std::size_t count, const std::function<void()>& job) {
    std::vector<double> waits(count);
    std::ranges::generate(waits, [&] { return 1000 * timed(job); });
    std::ranges::sort(waits);
    fmt::print("{}: median {:.2f} ms, longest {:.0f} ms\n", what, waits[count / 2], waits.back());
}

void report_rate(tandem::Client& client, std::string_view what, int count, const std::function<void(int)>& send) {
    constexpr int burst = 2000;
    const std::clock_t used_before = std::clock();
    const double seconds = timed([&] {
        for (int place = 0; place < count; ++place) {
            send(place);
            if (place % burst == 0) client.poll();
        }
        client.flush();
    });
    const double used = static_cast<double>(std::clock() - used_before) / CLOCKS_PER_SEC;
    fmt::print("{}: {:.0f} a second, and {:.2f} us of a processor for each\n", what, count / seconds,
               1e6 * used / count);
}

}  // namespace

int main(int count, char** words) try {
    constexpr int many = 1'000'000;
    tandem::Client client(tandem::load_access(std::vector<std::string>(words, words + count).at(1)));
    const Note large{std::string(900'000, 'x')};
    const auto spread = [&](int place) { client.send(fmt::format("tally/n{}", place % 10'000), Add{}); };
    report_rate(client, "send, as the processes start", many, spread);
    report_wait("call", 2000, [&] { client.call("tally/one", Add{}); });
    report_wait("call, 900 kB", 20, [&] { client.call("tally/large", large); });
    report_rate(client, "send, 900 kB", 100, [&](int /*place*/) { client.send("tally/large", large); });
    report_rate(client, "send to one", many, [&](int /*place*/) { client.send("tally/one", Add{}); });
    report_rate(client, "send to 10,000", many, spread);
} catch (const std::exception& error) {
    std::puts(error.what());
    return 1;
}
