#include "tools/cli/stores/encryption.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <unistd.h>

#include <array>

#include "base/os/error.hpp"
#include "base/os/file.hpp"
#include "gateway/access.hpp"
#include "io/config/cipher.hpp"

namespace tandem::cli {
namespace {

constexpr std::size_t shortest_key_file = 16;
constexpr std::size_t longest_key_file = 65536;
constexpr std::size_t key_id_bytes = 8;

// It may be a pipe. An editor's last line break must not make it another key.
std::string read_secret(const std::filesystem::path& path) {
    const os::File file(path, O_RDONLY);
    std::string secret(longest_key_file + 1, '\0');
    std::size_t size = 0;
    for (ssize_t count = 1; count != 0 && size < secret.size(); size += static_cast<std::size_t>(count)) {
        count = os::checked(TEMP_FAILURE_RETRY(::read(file.fd(), &secret[size], secret.size() - size)),
                            "cannot read {}", path.native());
    }
    secret.resize(size);
    while (secret.ends_with('\n') || secret.ends_with('\r')) secret.pop_back();
    if (secret.size() >= shortest_key_file && size <= longest_key_file) return secret;
    throw std::runtime_error(
        fmt::format("the key file {} must have {} to {} bytes. `openssl rand -hex 32` prints a key", path.string(),
                    shortest_key_file, longest_key_file));
}

// What the place's marker holds.
std::string mark_of(const BackupKey& key) {
    return key ? "aes-256-gcm " + key.id() + '\n' : "";
}

class EncryptedStore final : public ObjectStore {
public:
    EncryptedStore(std::unique_ptr<ObjectStore> store, BackupKey key)
        : store_(std::move(store)), key_(std::move(key)) {}

    [[nodiscard]] std::string name() const override { return store_->name(); }

    void put(const std::string& key, ByteView bytes) override {
        if (key == marker_key) return store_->put(key, mark_of(key_));
        store_->put(key, bytes.empty() ? std::string() : key_.encrypt(key, bytes));
    }

    std::optional<std::string> get(const std::string& key) override {
        std::optional<std::string> bytes = store_->get(key);
        return bytes ? key_.decrypt(key, std::move(*bytes)).value_or("") : bytes;
    }

    std::vector<Entry> list(const std::string& folder, std::string_view start) override {
        return store_->list(folder, start);
    }

    void remove(const std::string& key) override { store_->remove(key); }

private:
    std::unique_ptr<ObjectStore> store_;
    BackupKey key_;
};

}  // namespace

// scrypt costs nothing that shows, and slows the guessing of a file that holds a passphrase. Its salt is fixed, since
// two commands may begin in an empty place at once, and a bucket has no lock by which they could agree on one.
BackupKey::BackupKey(const std::filesystem::path& file) {
    if (file.empty()) return;
    const std::string secret = read_secret(file);
    constexpr std::string_view salt = "tandem backup key 1";
    constexpr std::uint64_t rounds = 16384;
    constexpr std::uint64_t block_size = 8;
    std::array<unsigned char, cipher::key_bytes + key_id_bytes> derived{};
    if (EVP_PBE_scrypt(secret.data(), secret.size(), reinterpret_cast<const unsigned char*>(salt.data()), salt.size(),
                       rounds, block_size, 1, 0, derived.data(), derived.size()) != 1)
        throw std::runtime_error("OpenSSL cannot derive a key with scrypt");
    key_.assign(derived.begin(), derived.begin() + cipher::key_bytes);
    id_ = fmt::format("{:02x}", fmt::join(derived.begin() + cipher::key_bytes, derived.end(), ""));
}

std::size_t BackupKey::added_bytes() const {
    return *this ? cipher::added_bytes : 0;
}

std::string BackupKey::encrypt(std::string_view name, ByteView bytes) const {
    return *this ? cipher::encrypt(key_for(name), cipher::random_nonce(), bytes) : std::string(bytes);
}

std::optional<std::string> BackupKey::decrypt(std::string_view name, std::string bytes) const {
    return *this ? cipher::decrypt(key_for(name), bytes) : std::move(bytes);
}

// Random nonces are safe for only 2^32 texts under one key, and a large backup has a million blocks.
std::string BackupKey::key_for(std::string_view name) const {
    return gateway::raw_signature(key_, name);
}

std::unique_ptr<ObjectStore> with_key(std::unique_ptr<ObjectStore> store, const BackupKey& key) {
    return key ? std::make_unique<EncryptedStore>(std::move(store), key) : std::move(store);
}

void require_key_of(ObjectStore& store, const BackupKey& key) {
    const std::optional<std::string> mark = store.get(marker_key);
    if (!mark || *mark == mark_of(key)) return;
    if (!key) throw std::runtime_error(store.name() + " is encrypted, so give its --key-file");
    if (mark->empty()) {
        throw std::runtime_error(
            store.name() + " is not encrypted. Leave out --key-file, or choose a new place for encrypted backups");
    }
    throw std::runtime_error(
        fmt::format("{} is encrypted with another key than that of this --key-file", store.name()));
}

}  // namespace tandem::cli
