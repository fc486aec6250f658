"""What boto3 expects of S3, asked of the server at $S3_ENDPOINT."""

import hashlib
import io
import os
import random
import unittest
import uuid

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

MIB = 1 << 20


def client():
    return boto3.client(
        "s3",
        endpoint_url=os.environ["S3_ENDPOINT"],
        aws_access_key_id="any",
        aws_secret_access_key="any",
        region_name="us-east-1",
        config=Config(retries={"total_max_attempts": 1}, proxies={}),
    )


class Boto3(unittest.TestCase):
    def setUp(self):
        self.s3 = client()
        self.bucket = uuid.uuid4().hex
        self.call("create_bucket")

    def call(self, operation, **arguments):
        return getattr(self.s3, operation)(Bucket=self.bucket, **arguments)

    def put(self, key, body=b"", **more):
        return self.call("put_object", Key=key, Body=body, **more)["ETag"]

    def get(self, key, **more):
        return self.call("get_object", Key=key, **more)["Body"].read()

    def listed(self, operation="list_objects_v2", **more):
        names = []
        for page in self.s3.get_paginator(operation).paginate(Bucket=self.bucket, **more):
            found = [item["Key"] for item in page.get("Contents", [])]
            found += [item["Prefix"] for item in page.get("CommonPrefixes", [])]
            self.assertLessEqual(len(found), more.get("MaxKeys", 1000))
            names += sorted(found)
        return names

    def refused(self, code, function, *arguments, **more):
        with self.assertRaises(ClientError) as caught:
            function(*arguments, **more)
        self.assertEqual(caught.exception.response["Error"]["Code"], code)

    def test_an_object_comes_back_with_its_md5_and_metadata(self):
        for size in [0, 1, 3 * MIB + 1]:
            body = random.randbytes(size)
            etag = self.put("a", body, Metadata={"colour": "red"}, ContentType="text/plain")
            self.assertEqual(etag, f'"{hashlib.md5(body).hexdigest()}"')
            self.assertEqual(self.get("a"), body)
            head = self.call("head_object", Key="a")
            found = [head[name] for name in ["ContentLength", "ETag", "Metadata", "ContentType"]]
            self.assertEqual(found, [size, etag, {"colour": "red"}, "text/plain"])

    def test_a_body_may_come_in_chunks_with_its_checksum_behind(self):
        # boto3 does this by itself only over TLS.
        def use_trailer(params, **_):
            params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"

        sent = []
        self.s3.meta.events.register("before-call.s3.PutObject", use_trailer)
        self.s3.meta.events.register("before-send", lambda request, **_: sent.append(request))
        body = random.randbytes(2 * MIB + 7)
        self.put("a", body)
        self.assertEqual(sent[0].headers["Content-Encoding"], b"aws-chunked")
        self.assertEqual(self.get("a"), body)

    def test_a_body_is_stored_only_if_its_checksum_is_right(self):
        # The check values of these CRCs, for this text.
        right = {"CRC32": "y/Q5Jg==", "CRC32C": "4waSgw==", "CRC64NVME": "rosUhgp5mIg="}
        claims = {f"Checksum{name}": value for name, value in right.items()}
        for name, value in (claims | {"ContentMD5": "JfnnlDI7RTiF9RgfG2JNCw=="}).items():
            self.put("a", b"123456789", **{name: value})
            self.refused("BadDigest", self.put, "a", b"123456780", **{name: value})
            self.assertEqual(self.get("a"), b"123456789")

    def test_ranges_are_served_and_one_beyond_the_end_is_refused(self):
        body = random.randbytes(2 * MIB)
        self.put("a", body)
        self.assertEqual(self.get("a", Range=f"bytes=5-{MIB}"), body[5 : MIB + 1])
        self.assertEqual(self.get("a", Range="bytes=-3"), body[-3:])
        self.refused("InvalidRange", self.get, "a", Range=f"bytes={2 * MIB}-")

    def test_conditions_decide_reads_writes_and_deletes(self):
        self.refused("NoSuchKey", self.put, "a", IfMatch='"0"')
        first = self.put("a", b"1", IfNoneMatch="*")
        self.refused("PreconditionFailed", self.put, "a", b"x", IfNoneMatch="*")
        second = self.put("a", b"2", IfMatch=first)
        self.refused("PreconditionFailed", self.put, "a", b"x", IfMatch=first)
        self.refused("PreconditionFailed", self.get, "a", IfMatch=first)
        self.refused("PreconditionFailed", self.call, "delete_object", Key="a", IfMatch=first)
        self.refused("304", self.get, "a", IfNoneMatch=second)
        modified = self.call("head_object", Key="a")["LastModified"]
        self.refused("304", self.get, "a", IfModifiedSince=modified)
        self.assertEqual(self.get("a", IfNoneMatch=first, IfUnmodifiedSince=modified), b"2")

    def test_any_key_can_be_put_listed_and_deleted(self):
        keys = sorted([" a ", "a", "a/", "a//b", "../up", "b+c d%20", "<&\"'>", "é/ü", "k" * 1024])
        for key in keys:
            self.put(key, key.encode())
        self.assertEqual([self.get(key).decode() for key in self.listed(MaxKeys=2)], keys)
        self.refused("KeyTooLongError", self.put, "k" * 1025)
        self.call("delete_object", Key="a")
        named = [{"Key": key} for key in keys + keys]
        deleted = self.call("delete_objects", Delete={"Objects": named})["Deleted"]
        self.assertEqual((deleted, self.listed()), (named, []))

    def test_listings_come_in_pages_by_prefix_and_by_folder(self):
        keys = ["a", "b/1", "b/2/x", "b/2/y", "b/3", "b0", "c/1", "c/2"]
        for key in keys:
            self.put(key)
        for operation in ["list_objects", "list_objects_v2"]:
            for size in [1, 2, 1000]:
                listed = lambda **more: self.listed(operation, MaxKeys=size, **more)
                self.assertEqual(listed(), keys)
                self.assertEqual(listed(Prefix="b/"), keys[1:5])
                self.assertEqual(listed(Delimiter="/"), ["a", "b/", "b0", "c/"])
                self.assertEqual(listed(Prefix="b/", Delimiter="/"), ["b/1", "b/2/", "b/3"])
        self.assertEqual(self.listed(StartAfter="b/3"), keys[5:])
        self.assertEqual(self.listed(StartAfter="b/1", Delimiter="/"), ["b0", "c/"])

    def test_a_large_file_goes_up_in_parts_and_comes_down_in_ranges(self):
        body, back = random.randbytes(17 * MIB), io.BytesIO()
        self.call("upload_fileobj", Key="a", Fileobj=io.BytesIO(body))
        self.call("download_fileobj", Key="a", Fileobj=back)
        self.assertEqual(back.getvalue(), body)
        self.assertTrue(self.call("head_object", Key="a")["ETag"].endswith('-3"'))

    def test_an_upload_has_no_effect_unless_it_completes_rightly(self):
        self.put("a", b"old")
        upload = {"Key": "a", "UploadId": self.call("create_multipart_upload", Key="a")["UploadId"]}
        one, two = [
            {"PartNumber": n, "ETag": self.call("upload_part", **upload, PartNumber=n)["ETag"]}
            for n in [1, 2]
        ]

        def complete(*parts, **more):
            chosen = {"Parts": list(parts)}
            self.call("complete_multipart_upload", **upload, MultipartUpload=chosen, **more)

        self.refused("EntityTooSmall", complete, one, two)
        self.refused("InvalidPartOrder", complete, two, one)
        self.refused("InvalidPart", complete, one | {"ETag": '"0"'})
        self.refused("PreconditionFailed", complete, one, IfNoneMatch="*")
        self.call("abort_multipart_upload", **upload)
        self.refused("NoSuchUpload", complete, one)
        self.assertEqual(self.get("a"), b"old")

    def test_what_is_not_implemented_is_refused_and_changes_nothing(self):
        self.put("a", b"old")
        tags = {"TagSet": []}
        self.refused("NotImplemented", self.call, "put_object_tagging", Key="a", Tagging=tags)
        self.refused("NotImplemented", self.call, "copy_object", Key="a", CopySource="b/c")
        self.assertEqual(self.get("a"), b"old")

    def test_only_an_empty_bucket_can_be_deleted(self):
        self.put("a")
        self.call("head_bucket")
        self.assertIn(self.bucket, [item["Name"] for item in self.s3.list_buckets()["Buckets"]])
        self.refused("BucketNotEmpty", self.call, "delete_bucket")
        self.call("delete_object", Key="a")
        self.refused("NoSuchKey", self.get, "a")
        self.call("delete_bucket")
        self.refused("NoSuchBucket", self.put, "a")


unittest.main()
