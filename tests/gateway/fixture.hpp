// A small real cluster that runs the tally module, and a bare socket to one of its boxes.
#pragma once

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>

#include "base/os/error.hpp"
#include "base/os/fd.hpp"
#include "gateway/access.hpp"
#include "support/eventually.hpp"
#include "support/test_cluster.hpp"

namespace tandem {

using Headers = std::map<std::string, std::string>;

// That of a box which is in touch, and whose first token is "admin's".
inline gateway::Access access_by(std::function<MapPtr()> newest_map) {
    return {first_token_of({.admin_token = "admin's"}), std::move(newest_map),
            [] { return gateway::Currency::current; }};
}

class Socket {
public:
    explicit Socket(std::uint16_t port) {
        const timeval timeout{std::chrono::duration_cast<std::chrono::seconds>(support::patience).count(), 0};
        ::setsockopt(fd_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
        const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
        os::checked(::connect(fd_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
    }

    // What the box will not take is dropped.
    void send(std::string_view bytes, int flags = 0) const {
        ::send(fd_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | flags);
    }
    [[nodiscard]] int fd() const { return fd_.get(); }
    void stop_sending() const { ::shutdown(fd_.get(), SHUT_WR); }

    [[nodiscard]] bool has_something_to_read() const {
        char first = 0;
        return ::recv(fd_.get(), &first, 1, MSG_PEEK | MSG_DONTWAIT) >= 0;
    }

    // Adds to `received`. False once the box has closed the connection; throws if it stays silent.
    bool receive() {
        std::array<char, 65536> chunk{};
        const ssize_t count = ::recv(fd_.get(), chunk.data(), chunk.size(), 0);
        if (count < 0 && errno == EAGAIN)
            throw std::runtime_error("the box is silent, after: " + received.substr(0, 999));
        if (count > 0) received.append(chunk.data(), static_cast<std::size_t>(count));
        return count > 0;
    }

    // Removes and returns everything through `marker`, or all there was if the connection ends first.
    std::string through(std::string_view marker) {
        std::size_t at = 0;
        while ((at = received.find(marker)) == std::string::npos) {
            if (!receive()) return std::exchange(received, {});
        }
        std::string taken = received.substr(0, at + marker.size());
        received.erase(0, taken.size());
        return taken;
    }

    std::string to_the_end() {
        while (receive()) {
        }
        return std::exchange(received, {});
    }

    std::string received;

private:
    os::Fd fd_{os::checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")};
};

class GatewayTest : public testing::Test {
protected:
    explicit GatewayTest(std::size_t boxes = 3) : cluster({.module = TALLY1_MODULE, .boxes = boxes}) {}

    [[nodiscard]] rest::Response call(std::string method, std::string target, std::string body = "",
                                      Headers headers = {}) const {
        return cluster.call(gateway, {std::move(method), std::move(target), std::move(body), std::move(headers)});
    }
    // The first answer that is not "try again".
    [[nodiscard]] rest::Response insist(const rest::Request& request) const {
        rest::Response response;
        EXPECT_TRUE(support::eventually([&] { return !(response = cluster.call(gateway, request)).asks_to_retry(); }));
        return response;
    }
    [[nodiscard]] rest::Response get(std::string target, Headers headers = {}) const {
        return call("GET", std::move(target), "", std::move(headers));
    }
    [[nodiscard]] rest::Response add(std::uint64_t seq, std::string body, const std::string& key = "a") const {
        return call("POST", "/v1/processes/tally/" + key + "/inputs/Add", std::move(body),
                    {{"Tandem-Producer", "p"}, {"Tandem-Seq", std::to_string(seq)}});
    }
    static std::string line(std::string_view key, std::uint64_t seq, std::string_view body = R"({"amount":1})") {
        return fmt::format(R"({{"to":"tally/{}","type":"Add","body":{},"producer":"p","seq":{}}})", key, body, seq);
    }
    [[nodiscard]] std::string make_token(std::string_view name, std::string_view role, std::string_view prefix) const {
        const auto body = fmt::format(R"({{"name":"{}","role":"{}","prefix":"{}"}})", name, role, prefix);
        return std::string(call("POST", "/v1/tokens", body).json().at("token").as_string());
    }

    [[nodiscard]] Socket connect() const { return Socket(cluster.port_for(gateway)); }
    [[nodiscard]] const std::string& admin_token() const { return cluster.cluster_file().token; }
    [[nodiscard]] std::string authorization() const { return "Authorization: Bearer " + admin_token() + "\r\n"; }

    // HTTP/1.0, so that the events come with no framing. Returns once the headers are in.
    [[nodiscard]] Socket stream(std::string_view rest_of_target, const std::string& headers) const {
        Socket socket = connect();
        socket.send(fmt::format("GET /v1/processes/tally/{} HTTP/1.0\r\n{}\r\n", rest_of_target, headers));
        EXPECT_THAT(socket.through("\r\n\r\n"), testing::StartsWith("HTTP/1.1 200"));
        return socket;
    }
    [[nodiscard]] Socket stream(std::string_view rest_of_target) const {
        return stream(rest_of_target, authorization());
    }

    support::TestCluster cluster;
    BoxId gateway = 0;
};

MATCHER_P2(IsProblem, status, cause, "") {  // NOLINT
    *result_listener << arg.status << ' ' << arg.body;
    return arg.status == static_cast<unsigned>(status) && arg.problem().find(cause) != std::string::npos &&
           arg.headers.at("content-type") == "application/problem+json";
}

}  // namespace tandem
