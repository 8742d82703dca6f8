// Links beside a name server that falls silent, a firewall that forgets connections, and a restricted OpenSSL.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netdb.h>
#include <openssl/ssl.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "net/link_fixture.hpp"

namespace {

constexpr std::string_view mock_domain = ".test";
std::atomic<bool> name_server_answers = true;
std::atomic<bool> has_only_fips_curves = false;

}  // namespace

// Takes the place of the C library's in this program. 127.0.0.1.test is a name for 127.0.0.1, and so on.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
    std::string host = name;
    if (host.ends_with(mock_domain)) {
        while (!name_server_answers) std::this_thread::sleep_for(std::chrono::milliseconds(5));
        host.resize(host.size() - mock_domain.size());
    }
    return reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"))(host.c_str(), service, hints,
                                                                                       found);
}

// Takes the place of OpenSSL's, which refuses a whole list of curves if it lacks one of them.
extern "C" long SSL_CTX_ctrl(SSL_CTX* ctx, int cmd, long larg, void* parg) {
    const bool names_x25519 = cmd == SSL_CTRL_SET_GROUPS_LIST &&
                              std::string_view(static_cast<const char*>(parg)).find("X25519") != std::string_view::npos;
    if (has_only_fips_curves && names_x25519) return 0;
    return reinterpret_cast<decltype(&SSL_CTX_ctrl)>(::dlsym(RTLD_NEXT, "SSL_CTX_ctrl"))(ctx, cmd, larg, parg);
}

namespace tandem::net {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class Outside : public LinkFixture {
protected:
    void TearDown() override { name_server_answers = true; }

    // It knows the other boxes by name.
    Station& start_with_names(BoxId self) {
        BoxConfig config = config_of(self);
        config.listen = config.boxes[self].address;
        for (BoxAddress& box : config.boxes) box.address += mock_domain;
        return start(config);
    }

    bool carries(Station& from, Station& to, Endpoint destination, const std::string& packet) {
        return run_until([&] {
            from.send(destination, packet);
            return !to.packets.empty() && to.packets.back() == packet;
        });
    }

    // Every connection of this program loses all that arrives for it from now on.
    static void forget_connections() {
        for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
            const int socket = std::stoi(entry.path().filename());
            sockaddr peer{};
            socklen_t size = sizeof peer;
            if (::getpeername(socket, &peer, &size) != 0 || peer.sa_family != AF_INET) continue;
            sock_filter drop{.code = BPF_RET | BPF_K, .k = 0};
            const sock_fprog program{1, &drop};
            ASSERT_EQ(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
        }
    }
};

TEST_F(Outside, ANewLinkNeedsNoNameServer) {
    Station& caller = start_with_names(0);
    ASSERT_TRUE(carries(caller, start(1), {1, 0}, "before"));
    name_server_answers = false;
    boxes.pop_back();
    EXPECT_TRUE(carries(caller, start(1), {1, 0}, "after"));
}

TEST_F(Outside, ABoxThatStartsWithoutANameServerReachesThoseThatHaveCalledIt) {
    name_server_answers = false;
    Station& newcomer = start_with_names(0);
    newcomer.send({1, 0}, "in vain");
    ASSERT_TRUE(run_until([&] { return !newcomer.faults.empty(); }));
    EXPECT_THAT(newcomer.faults, ElementsAre(LinkFault::unreachable));
    ASSERT_TRUE(carries(start(1), newcomer, {0, 0}, "hello"));
    boxes.pop_back();
    EXPECT_TRUE(carries(newcomer, start(1), {1, 0}, "found you"));
}

// `broke` would mean that the link had waited for TCP to give up.
TEST_F(Outside, AConnectionThatAFirewallHasForgottenIsReplaced) {
    Station& sender = start(0);
    Station& receiver = start(1);
    ASSERT_TRUE(carries(sender, receiver, {1, 0}, "before"));
    forget_connections();
    ASSERT_TRUE(carries(sender, receiver, {1, 0}, "after"));
    EXPECT_THAT(sender.faults, Contains(LinkFault::replaced));
    EXPECT_THAT(sender.faults, Not(Contains(LinkFault::broke)));
}

TEST_F(Outside, ABoxWithOnlyFipsCurvesCallsAndIsCalled) {
    has_only_fips_curves = true;
    Station& restricted = start(0);
    has_only_fips_curves = false;
    EXPECT_TRUE(carries(restricted, start(1), {1, 0}, "out"));
    EXPECT_TRUE(carries(start(2), restricted, {0, 0}, "in"));
}

}  // namespace
}  // namespace tandem::net
