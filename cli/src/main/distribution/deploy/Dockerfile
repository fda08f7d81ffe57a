# Untested: this image has not been built or run.
#
# In the unpacked archive:
#   docker build --file deploy/Dockerfile --tag tiller .
#   docker run -p 7400-7401:7400-7401 -v /etc/tiller:/etc/tiller:ro -v tiller-data:/var/lib/tiller tiller
# User 7400 must be able to read /etc/tiller.
FROM eclipse-temurin:17-jre
# The Helm chart polls /safe-to-stop with curl.
RUN apt-get update && apt-get install --yes --no-install-recommends curl && rm -rf /var/lib/apt/lists/*
RUN useradd --uid 7400 --no-create-home tiller && install -d -o tiller /var/lib/tiller
COPY bin /opt/tiller/bin
COPY conf /opt/tiller/conf
COPY lib /opt/tiller/lib
ENV PATH=/opt/tiller/bin:$PATH TILLER_JAVA_OPTS=-XX:MaxRAMPercentage=50
USER 7400
VOLUME /var/lib/tiller
EXPOSE 7400 7401
ENTRYPOINT ["tiller"]
CMD ["broker", "run", "--config", "/etc/tiller/broker.properties"]
