// The record layer of TLS 1.3 (RFC 8446, sections 5 and 7) for one direction of a link, with TLS_AES_128_GCM_SHA256.
// OpenSSL does the handshake and all cryptography, and then hands over its secrets, as it does for the kernel's TLS.
// The bytes on the wire are those that it would send, at less than half of its cost (journal/cost-of-a-packet.md).
#pragma once

#include <openssl/evp.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/buffer.hpp"

namespace tandem::net {

using TrafficSecret = std::array<unsigned char, 32>;

// A key, and the count of its records. No nonce is used twice, since only this class makes them.
class TrafficKey {
public:
    enum class Use : std::uint8_t { open, seal };
    static constexpr std::size_t tag_bytes = 16;

    TrafficKey(const TrafficSecret& secret, Use use);
    TrafficKey(const TrafficKey&) = delete;
    TrafficKey& operator=(const TrafficKey&) = delete;
    ~TrafficKey();

    [[nodiscard]] std::uint64_t records() const { return records_; }
    // Moves on to the key that follows a KeyUpdate.
    void update();
    // Encrypts `text` where it lies, and writes the tag after it.
    void seal(ByteView header, std::span<char> text);
    // `sealed` ends in its tag. If this is false, what it wrote must not be used.
    [[nodiscard]] bool open(ByteView header, ByteView sealed, char* text);

private:
    void derive();
    void begin_record(ByteView header);

    TrafficSecret secret_;
    std::array<unsigned char, 12> iv_{};
    std::uint64_t records_ = 0;
    std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

class RecordWriter {
public:
    // TLS 1.3 allows an AES-GCM key 24 million records.
    static constexpr std::uint64_t records_per_key = std::uint64_t{1} << 16U;

    explicit RecordWriter(const TrafficSecret& secret) : key_(secret, TrafficKey::Use::seal) {}

    // Appends records that carry `head` and then `rest`. The head must be shorter than a record.
    void write(ByteView head, ByteView rest, Buffer& out);
    void update_key(Buffer& out);

private:
    void put_record(char type, ByteView head, ByteView rest, Buffer& out);

    TrafficKey key_;
};

class RecordReader {
public:
    explicit RecordReader(const TrafficSecret& secret) : key_(secret, TrafficKey::Use::open) {}

    // Takes the stream in any pieces, and appends to `plain` only what has proved authentic.
    // False from the first record that is wrong or ends the stream. `failure` then says why.
    [[nodiscard]] bool read(ByteView stream, Buffer& plain);
    [[nodiscard]] const std::string& failure() const { return failure_; }
    // True, once, if the peer has asked that this end update its key too.
    bool take_request_for_update() { return std::exchange(is_update_requested_, false); }

private:
    // Returns how many bytes it has used, which are whole records.
    std::size_t read_whole_records(ByteView stream, Buffer& plain);
    void open(ByteView record, Buffer& plain);
    void take_handshake_message(ByteView message);

    TrafficKey key_;
    Buffer cut_;  // The start of a record.
    bool is_update_requested_ = false;
    std::string failure_;
};

}  // namespace tandem::net
