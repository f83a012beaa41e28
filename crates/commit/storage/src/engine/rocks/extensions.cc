// See extensions.rs.

#include <sys/resource.h>
#include <zstd.h>

#include <cstring>
#include <utility>

#include "rocksdb/advanced_cache.h"
#include "rocksdb/advanced_compression.h"
#include "rocksdb/db.h"
#include "rocksdb/flush_block_policy.h"
#include "rocksdb/sst_file_reader.h"
#include "rocksdb/sst_partitioner.h"
#include "rocksdb/table.h"
#include "rocksdb/utilities/object_registry.h"

namespace {

using namespace rocksdb;

// Each serves one file, and so one thread.
struct KeptContextCompressor : CompressorWrapper {
  using CompressorWrapper::CompressorWrapper;

  static std::unique_ptr<Compressor> Around(std::unique_ptr<Compressor> inner) {
    return inner ? std::make_unique<KeptContextCompressor>(std::move(inner)) : nullptr;
  }

  const char* Name() const override { return "KeptContext"; }

  std::unique_ptr<Compressor> Clone() const override { return Around(wrapped_->Clone()); }

  std::unique_ptr<Compressor> MaybeCloneSpecialized(CacheEntryRole role, DictConfigArgs&& samples) const override {
    return Around(wrapped_->MaybeCloneSpecialized(role, std::move(samples)));
  }

  uint32_t GetRecommendedParallelThreads() const override { return 1; }

  Status CompressBlock(Slice block, char* out, size_t* size, CompressionType* type, ManagedWorkingArea* given) override {
    bool is_given = given && given->get();
    if (!is_given && !kept.get()) kept = wrapped_->ObtainWorkingArea();
    return wrapped_->CompressBlock(block, out, size, type, is_given ? given : &kept);
  }

  ManagedWorkingArea kept;
};

// Each serves one file, and any thread.
struct DigestedDictionary : DecompressorWrapper {
  explicit DigestedDictionary(std::shared_ptr<Decompressor> inner)
      : DecompressorWrapper(std::move(inner)),
        digest(ZSTD_createDDict(GetSerializedDict().data(), GetSerializedDict().size()), ZSTD_freeDDict) {}

  size_t ApproximateOwnedMemoryUsage() const override { return ZSTD_sizeof_DDict(digest.get()); }

  Status DecompressBlock(const Args& args, char* out) override {
    thread_local std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    const Slice& block = args.compressed_data;
    bool is_done = args.compression_type == kZSTD && digest && context &&
                   ZSTD_decompress_usingDDict(context.get(), out, args.uncompressed_size, block.data(), block.size(),
                                              digest.get()) == args.uncompressed_size;
    // RocksDB says what is wrong with a block.
    return is_done ? Status::OK() : wrapped_->DecompressBlock(args, out);
  }

  std::unique_ptr<ZSTD_DDict, decltype(&ZSTD_freeDDict)> digest;
};

struct DigestingDecompressor : DecompressorWrapper {
  using DecompressorWrapper::DecompressorWrapper;

  Status MaybeCloneForDict(const Slice& dictionary, std::unique_ptr<Decompressor>* clone) override {
    Status status = wrapped_->MaybeCloneForDict(dictionary, clone);
    if (status.ok() && *clone) *clone = std::make_unique<DigestedDictionary>(std::move(*clone));
    return status;
  }
};

struct KeptContext : CompressionManagerWrapper {
  KeptContext() : CompressionManagerWrapper(GetBuiltinV2CompressionManager()) {}

  const char* Name() const override { return "KeptContext"; }

  std::unique_ptr<Compressor> GetCompressorForSST(const FilterBuildingContext& context,
                                                  const CompressionOptions& options, CompressionType type) override {
    return KeptContextCompressor::Around(wrapped_->GetCompressorForSST(context, options, type));
  }

  std::shared_ptr<Decompressor> GetDecompressorForTypes(const CompressionType* first,
                                                        const CompressionType* end) override {
    auto inner = wrapped_->GetDecompressorForTypes(first, end);
    return inner ? std::make_shared<DigestingDecompressor>(std::move(inner)) : nullptr;
  }
};

struct AfterBuckets : SstPartitioner {
  const char* Name() const override { return "AfterBuckets"; }

  // The store's own records begin at `Key::end`, and count as one more bucket.
  static int BucketOf(const Slice& key) {
    return key.empty() ? 0 : key.starts_with("\xff\xff\xff\xff\xff") ? 256 : static_cast<unsigned char>(key[0]);
  }

  PartitionerResult ShouldPartition(const PartitionerRequest& request) override {
    return CanDoTrivialMove(*request.prev_user_key, *request.current_user_key) ? kNotRequired : kRequired;
  }

  bool CanDoTrivialMove(const Slice& first, const Slice& last) override { return BucketOf(first) == BucketOf(last); }
};

struct RoomForFiles : SstPartitionerFactory {
  static constexpr int kLastLevel = 6;

  const char* Name() const override { return "RoomForFiles"; }

  std::unique_ptr<SstPartitioner> CreatePartitioner(const SstPartitioner::Context& context) const override {
    return context.output_level == kLastLevel ? std::make_unique<AfterBuckets>() : nullptr;
  }
};

struct AfterRows : FlushBlockPolicy {
  static constexpr int kMostRows = 80;

  explicit AfterRows(FlushBlockPolicy* by_size) : by_size(by_size) {}

  // Whether this row begins another block.
  bool Update(const Slice& key, const Slice& value) override {
    bool is_full = rows == kMostRows || by_size->Update(key, value);
    rows = is_full ? 1 : rows + 1;
    return is_full;
  }

  std::unique_ptr<FlushBlockPolicy> by_size;
  int rows = 0;
};

struct FewRows : FlushBlockPolicyFactory {
  const char* Name() const override { return "FewRows"; }

  FlushBlockPolicy* NewFlushBlockPolicy(const BlockBasedTableOptions& options, const BlockBuilder& block) const override {
    return new AfterRows(FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block));
  }
};

thread_local bool is_cache_bypassed = false;

struct BypassableCache : CacheWrapper {
  using CacheWrapper::CacheWrapper;

  const char* Name() const override { return "BypassableCache"; }

  Handle* Lookup(const Slice& key, const CacheItemHelper* helper, CreateContext* context, Priority priority,
                 Statistics* statistics) override {
    return is_cache_bypassed ? nullptr : target_->Lookup(key, helper, context, priority, statistics);
  }
};

// Its name is `bypassable://BYTES`.
void RegisterCache() {
  auto names = ObjectLibrary::PatternEntry("bypassable", false).AddNumber("://");
  ObjectLibrary::Default()->AddFactory<Cache>(names, [](const std::string& name, std::unique_ptr<Cache>* owner, auto*) {
    *owner = std::make_unique<BypassableCache>(NewLRUCache(std::stoull(name.substr(name.rfind('/') + 1))));
    return owner->get();
  });
}

template <typename Kind, typename Extension>
void Register() {
  ObjectLibrary::Default()->AddFactory<Kind>(Extension().Name(), [](auto&, std::unique_ptr<Kind>* owner, auto*) {
    *owner = std::make_unique<Extension>();
    return owner->get();
  });
}

}  // namespace

extern "C" void ledgerline_register_extensions() {
  Register<CompressionManager, KeptContext>();
  Register<SstPartitionerFactory, RoomForFiles>();
  Register<FlushBlockPolicyFactory, FewRows>();
  RegisterCache();
}

extern "C" bool ledgerline_bypass_cache(bool is_bypassed) { return std::exchange(is_cache_bypassed, is_bypassed); }

// The C interface's handle of a store is a pointer to it.
extern "C" void ledgerline_resize_cache(DB** database, size_t bytes) {
  (*database)->GetOptions().table_factory->GetOptions<BlockBasedTableOptions>()->block_cache->SetCapacity(bytes);
}

extern "C" char* ledgerline_merge(DB** database, const char* const* names, size_t count) {
  Status status = (*database)->CompactFiles(CompactionOptions(), std::vector<std::string>(names, names + count), 0);
  return status.IsCorruption() || status.IsIOError() ? strdup(status.ToString().c_str()) : nullptr;
}

extern "C" uint64_t ledgerline_sectors_read_by_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock;
}

extern "C" bool ledgerline_is_sound(const char* path) {
  SstFileReader table{Options()};
  return table.Open(path).ok() && table.VerifyChecksum().ok();
}

extern "C" int64_t ledgerline_visit_keys(const char* path, const char* start, size_t length,
                                         bool (*visit)(void*, const char*, size_t), void* state) {
  SstFileReader table{Options()};
  if (!table.Open(path).ok()) return -1;
  // In a file, each key is followed by its entry's kind and sequence number. These sort before any real ones.
  const std::string first_tag("\x01\xff\xff\xff\xff\xff\xff\xff", 8);
  auto entries = table.NewTableIterator();
  entries->Seek(std::string(start, length) + first_tag);
  while (entries->Valid() && visit(state, entries->key().data(), entries->key().size() - first_tag.size())) entries->Next();
  return entries->status().ok() ? static_cast<int64_t>(table.GetTableProperties()->num_range_deletions) : -1;
}
