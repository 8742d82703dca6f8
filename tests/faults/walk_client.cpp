// Usage: walk_client CLUSTER_FILE SEED PERIOD_US
// The C++ client's share of the load. Until SIGTERM it sends to walkers without waiting for answers, and follows the
// first few. It prints all that it sends and receives, in the format of record.py.
#include <fmt/format.h>

#include <csignal>
#include <map>
#include <random>
#include <tandem/client.hpp>

#include "walk.hpp"

namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t followed_walkers = 8;
constexpr std::uint64_t most_hops = 6;

volatile std::sig_atomic_t told_to_stop = 0;  // NOLINT(*-avoid-non-const-global-variables): a signal handler sets it.

double now() {
    return std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
}

std::string walker(std::uint64_t key) {
    return fmt::format("walker/{}", key);
}

void follow(tandem::Client& client, const std::string& name) {
    client.follow(name, 0, [&client, name](const tandem::Record& record) {
        if (record.missed > 0) {
            fmt::print("[\"Gap\",{},\"cpp\",\"{}\",{},{}]\n", now(), name, record.number - record.missed,
                       record.number - 1);
        }
        const auto step = record.body.as<walk::Step>().value();
        fmt::print("[\"Seen\",{},{},\"cpp\",\"{}\",{},[\"{}\",\"{}\",{},{},{},{},{},\"{}\",{}]]\n", now(),
                   client.endpoint(), name, record.number, step.kind, step.origin, step.cause, step.proof, step.now,
                   step.draw, step.digest, step.sent_to, step.timer_us);
    });
}

void send(tandem::Client& client, const std::string& name, std::uint64_t seq, std::uint64_t nonce) {
    const double began = now();
    fmt::print("[\"Sent\",{},\"{}\",\"cpp\",{},{}]\n", began, name, seq, nonce);
    const walk::Push push{"cpp", seq, nonce, static_cast<std::uint32_t>(nonce % (most_hops + 1))};
    client.send(name, push, [&client, name, seq, began](const tandem::Outcome& outcome) {
        const auto mark = outcome.reply.as<walk::Mark>();
        fmt::print("[\"Answered\",{},{},{},\"{}\",\"cpp\",{},\"{}\",{}]\n", now(), began, client.endpoint(), name, seq,
                   outcome.saved() ? "saved" : "refused",
                   mark ? fmt::format("[{},{}]", mark->number, mark->digest) : "null");
    });
}

void walk_until_stopped(tandem::Client& client, std::mt19937_64 random, std::chrono::microseconds period) {
    for (std::uint64_t key = 0; key < followed_walkers; ++key) follow(client, walker(key));
    std::map<std::string, std::uint64_t> numbers;
    while (told_to_stop == 0) {
        const std::string name = walker(random() % walk::walkers);
        send(client, name, ++numbers[name], random());
        for (const auto due = Clock::now() + period; Clock::now() < due;) client.poll(period / 2);
    }
    client.flush();
}

}  // namespace

int main(int argc, char** argv) try {
    const std::vector<std::string> words(argv, std::next(argv, argc));
    std::ignore = std::signal(SIGTERM, [](int) { told_to_stop = 1; });
    tandem::Client client(tandem::load_access(words.at(1)));
    walk_until_stopped(client, std::mt19937_64(std::stoull(words.at(2))),
                       std::chrono::microseconds(std::stoll(words.at(3))));
} catch (const std::exception& error) {
    std::ignore = std::fputs(error.what(), stderr);
    return 1;
}
