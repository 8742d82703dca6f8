// A connection's records, against those of OpenSSL itself, which is what a box of 0.5.1 runs.
#include "io/net/connection.hpp"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <random>

#include "io/config/keys.hpp"
#include "io/net/tls.hpp"

namespace tandem::net {
namespace {

using testing::HasSubstr;

std::string framed(ByteView packet) {
    Buffer out;
    put_packet_header(out, packet);
    out.append(packet);
    return std::string(out.view());
}

struct Credentials {
    Credentials() { SSL_CTX_set_keylog_callback(theirs.native_handle(), nullptr); }

    Authority authority = make_authority();
    boost::asio::ssl::context ours = link_tls_context(issue_keys(authority, {"box0", "127.0.0.1", 1}, 0));
    boost::asio::ssl::context theirs = link_tls_context(issue_keys(authority, {"box1", "127.0.0.1", 2}, 1));
};

// The test carries every byte between a Connection and OpenSSL.
class WithOpenSsl {
public:
    WithOpenSsl(Credentials& credentials, Connection::Side side)
        : theirs(SSL_new(credentials.theirs.native_handle()), SSL_free) {
        std::array<int, 2> ends{};
        EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
        wire_.reset(ends[1]);
        ours.emplace(os::Fd(ends[0]), credentials.ours.native_handle(), side);
        SSL_set_bio(theirs.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
        side == Connection::Side::dialling ? SSL_set_accept_state(theirs.get()) : SSL_set_connect_state(theirs.get());
        // If OpenSSL has dialled, its last message is left to arrive together with its first records.
        while (give_to_them(), SSL_do_handshake(theirs.get()) != 1 && give_to_us(take_their_bytes())) {
        }
    }

    std::string take_their_bytes() {  // NOLINT(readability-make-member-function-const): it empties their buffer.
        std::string bytes(BIO_ctrl_pending(SSL_get_wbio(theirs.get())), '\0');
        BIO_read(SSL_get_wbio(theirs.get()), bytes.data(), static_cast<int>(bytes.size()));
        return bytes;
    }

    std::string their_records(ByteView packet) {
        const std::string bytes = framed(packet);
        EXPECT_EQ(SSL_write(theirs.get(), bytes.data(), static_cast<int>(bytes.size())), bytes.size());
        return take_their_bytes();
    }

    bool give_to_us(ByteView bytes, std::size_t at_once = 50'000) {
        for (; !bytes.empty(); bytes.remove_prefix(std::min(at_once, bytes.size()))) {
            ::send(wire_.get(), bytes.data(), std::min(at_once, bytes.size()), 0);
            const bool is_sound = ours->receive(scratch_);
            while (const auto packet = ours->packets().next()) received.emplace_back(*packet);
            if (!is_sound) return false;
        }
        return true;
    }

    std::string what_they_read() {
        give_to_them();
        std::string plain;
        for (int count = 0; (count = SSL_read(theirs.get(), scratch_.data(), 1 << 14)) > 0;)
            plain.append(scratch_.data(), static_cast<std::size_t>(count));
        return plain;
    }

    std::optional<Connection> ours;
    std::unique_ptr<SSL, void (*)(SSL*)> theirs;
    std::vector<std::string> received;

private:
    void give_to_them() {
        for (ssize_t count = 0;
             ours->transmit(), (count = ::recv(wire_.get(), scratch_.data(), scratch_.size(), MSG_DONTWAIT)) > 0;)
            BIO_write(SSL_get_rbio(theirs.get()), scratch_.data(), static_cast<int>(count));
    }

    os::Fd wire_;
    std::vector<char> scratch_ = std::vector<char>(1 << 16);
};

class ConnectionTest : public testing::TestWithParam<Connection::Side> {
protected:
    Credentials credentials;
};

INSTANTIATE_TEST_SUITE_P(EitherSide, ConnectionTest,
                         testing::Values(Connection::Side::dialling, Connection::Side::answering));

TEST_P(ConnectionTest, PacketsOfEverySizePassBothWaysHoweverTheStreamIsCut) {
    std::mt19937 random(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    for (const std::size_t at_once : {3, 1000, 50'000}) {
        WithOpenSsl link(credentials, GetParam());
        for (const std::size_t size : {0, 1, 15, 16'375, 16'376, 16'377, 32'760, 70'000}) {
            std::string packet(size, '\0');  // It ends in zeros, which must not pass for padding.
            for (std::size_t at = 0; at < size / 2; ++at) packet[at] = static_cast<char>(random());
            link.received.clear();
            ASSERT_TRUE(link.give_to_us(link.their_records(packet), at_once)) << link.ours->failure();
            EXPECT_TRUE(link.received == std::vector{packet}) << size;
            link.ours->enqueue(packet);
            EXPECT_TRUE(link.what_they_read() == framed(packet)) << size;
        }
        EXPECT_TRUE(link.ours->peer_is(1));
        EXPECT_FALSE(link.ours->peer_is(0));
    }
}

TEST_P(ConnectionTest, KeysChangeInBothDirections) {
    WithOpenSsl link(credentials, GetParam());
    int our_updates = 0;
    SSL_set_msg_callback_arg(link.theirs.get(), &our_updates);
    SSL_set_msg_callback(link.theirs.get(), [](int sent, int, int type, const void*, std::size_t, SSL*, void* count) {
        if (sent == 0 && type == SSL3_RT_HANDSHAKE) ++*static_cast<int*>(count);
    });
    SSL_set_block_padding(link.theirs.get(), 256);
    for (const int request : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED}) {
        ASSERT_EQ(SSL_key_update(link.theirs.get(), request), 1);
        ASSERT_TRUE(link.give_to_us(link.their_records("news"))) << link.ours->failure();
    }
    EXPECT_THAT(link.received, testing::ElementsAre("news", "news", "news"));
    const std::size_t count = 2 * RecordWriter::records_per_key + 1;
    for (std::size_t each = 0; each < count; ++each) link.ours->enqueue("x");
    EXPECT_EQ(link.what_they_read().size(), count * framed("x").size());
    EXPECT_EQ(our_updates, 3);
}

TEST_P(ConnectionTest, NoByteOfARecordCanBeChanged) {
    constexpr std::size_t record_bytes = 5 + sizeof(PacketHeader) + 4 + 1 + TrafficKey::tag_bytes;
    for (std::size_t at = 0; at < record_bytes; ++at) {
        WithOpenSsl link(credentials, GetParam());
        ASSERT_TRUE(link.give_to_us(link.take_their_bytes()));
        std::string records = link.their_records("news");
        ASSERT_EQ(records.size(), record_bytes);
        records[at] ^= 1;
        EXPECT_FALSE(link.give_to_us(records + link.their_records(std::string(1000, 'x')))) << at;
        EXPECT_THAT(link.received, testing::IsEmpty()) << at;
    }
}

TEST_P(ConnectionTest, NoRecordCanBeRepeatedLeftOutOrMadeUp) {
    const std::string too_short("\x17\x03\x03\x00\x01x", 6);
    const std::string too_long("\x17\x03\x03\xff\xff", 5);
    for (std::size_t kind = 0; kind < 4; ++kind) {
        WithOpenSsl link(credentials, GetParam());
        ASSERT_TRUE(link.give_to_us(link.take_their_bytes()));
        const std::string first = link.their_records("first");
        const std::string second = link.their_records("second");
        const std::array wrong{first, link.their_records("third"), too_short, too_long};
        EXPECT_FALSE(link.give_to_us(first + wrong.at(kind)));
        EXPECT_FALSE(link.give_to_us(second));
        EXPECT_THAT(link.received, testing::ElementsAre("first"));
    }
}

TEST_P(ConnectionTest, AnAlertEndsItAndIsNamed) {
    WithOpenSsl link(credentials, GetParam());
    SSL_shutdown(link.theirs.get());
    EXPECT_FALSE(link.give_to_us(link.take_their_bytes()));
    EXPECT_THAT(link.ours->failure(), HasSubstr("TLS: closed"));
}

}  // namespace
}  // namespace tandem::net
