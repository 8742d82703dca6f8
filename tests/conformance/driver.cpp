// Makes the calls of one case with the C++ library. README.md says what it takes and prints.
#include <iostream>
#include <sstream>

#include "conformance/messages.hpp"

namespace tandem::conformance {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view process = "tally/a";
constexpr std::string_view consumer = "books";

std::vector<std::string> split(const std::string& text, char separator) {
    std::vector<std::string> parts;
    std::istringstream stream(text);
    for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
    return parts;
}

void flood(Client& client, std::int64_t count, std::int64_t run) {
    std::int64_t saved = 0;
    for (std::int64_t amount = 1; amount <= count; ++amount) {
        SendOptions options;
        if (run != 0 && amount / run % 2 == 1) options.key = std::to_string(amount);
        client.send(process, Add{amount}, options, [&](const Outcome& outcome) { saved += outcome.saved() ? 1 : 0; });
    }
    client.flush();
    std::cout << "saved " << saved << '\n';
}

void follow(Client& client, std::uint64_t after, std::uint64_t era, int count) {
    const auto print = [&](const Record& record) {
        std::cout << "record " << record.number << " era " << record.era;
        if (record.missed != 0) std::cout << " missed " << record.missed;
        std::cout << (record.reset ? " reset\n" : "\n");
        --count;
    };
    client.follow(process, after, print, era);
    while (count > 0) client.poll(1s);
}

void consume(Client& client, const std::string& after, int count) {
    client.consume(consumer, {.after = after == "-" ? "" : after}, [&](const ConsumedRecord& record) {
        std::cout << "consumed " << record.id << (record.missed ? " missed" : "") << (record.reset ? " reset\n" : "\n");
        --count;
    });
    while (count > 0) client.poll(1s);
}

void make(Client& client, const std::vector<std::string>& call) {
    const std::string& verb = call.at(0);
    if (verb == "flood") return flood(client, std::stoll(call.at(1)), std::stoll(call.at(2)));
    if (verb == "follow")
        return follow(client, std::stoull(call.at(1)), std::stoull(call.at(2)), std::stoi(call.at(3)));
    if (verb == "consume") return consume(client, call.at(1), std::stoi(call.at(2)));
    if (verb == "query") {
        for (const Total& row : client.query<Total>(call.at(1))) std::cout << "total " << row.total << '\n';
        return;
    }
    SendOptions options;
    if (call.size() > 2) options.key = call[2];
    if (verb == "ask") {
        const auto reply = client.ask<Total>(process, Add{std::stoll(call.at(1))}, options);
        std::cout << "total " << reply.total << '\n';
        return;
    }
    verb == "ack" ? client.ack(consumer, call.at(1)) : client.call(process, Add{std::stoll(call.at(1))}, options);
    client.flush();
    std::cout << "saved\n";
}

void drive(const std::vector<std::string>& words) {
    ClientOptions options;
    if (words.at(1) == "patient") options.silence = 10min;
    Client client({.endpoints = split(words.at(2), ','), .token = "token"}, options);
    for (std::size_t place = 3; place < words.size(); ++place) {
        try {
            make(client, split(words[place], ' '));
        } catch (const ClientError& error) {
            const std::vector<std::string> kinds = {"refused", "denied", "unavailable", "unknown", "mismatch"};
            std::cout << kinds.at(static_cast<std::size_t>(error.kind())) << '\n';
        }
    }
}

}  // namespace
}  // namespace tandem::conformance

int main(int count, char** words) try {
    tandem::conformance::drive({words, words + count});
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
